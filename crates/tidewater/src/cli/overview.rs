//! The first page of `--help`, which leads with the commands that most people need.

use clap::{Command, CommandFactory, FromArgMatches};

use super::args::Cli;

/// In the order in which a newcomer needs them.
const EVERYDAY: [&str; 12] = [
    "box", "node", "link", "pair", "status", "card", "group", "send", "read", "sos", "lost",
    "doctor",
];

/// Parses these arguments, or ends the program with help or an error.
pub fn parse(arguments: impl Iterator<Item = std::ffi::OsString>) -> Cli {
    let matches = grammar().get_matches_from(arguments);
    Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

/// Clap has one list of commands. So the everyday ones are hidden from that, and written above it.
fn grammar() -> Command {
    let all = Cli::command();
    let width = all.get_subcommands().map(|it| it.get_name().len()).max().unwrap_or_default();
    let line = |name| {
        let about = all.find_subcommand(name).and_then(Command::get_about);
        format!(
            "  {name:width$}  {}\n",
            about.expect("each everyday command exists, and says what it does")
        )
    };
    let everyday = String::from_iter(EVERYDAY.map(line));
    let template = format!(
        "{{about-with-newline}}\n{{usage-heading}} {{usage}}\n\nEveryday commands:\n{everyday}\n{{all-args}}"
    );
    let all = all.help_template(template).subcommand_help_heading("Other commands");
    all.mut_subcommands(|it| if EVERYDAY.contains(&it.get_name()) { it.hide(true) } else { it })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_help_leads_with_a_dozen_commands_and_lists_each_other_once() {
        let help = grammar().render_long_help().to_string();
        let (everyday, others) = help.split_once("Other commands:").unwrap();
        let names = |text: &str| {
            let lines = text.lines().filter_map(|it| it.strip_prefix("  ")?.split(' ').next());
            Vec::from_iter(lines.map(str::to_owned))
        };
        assert_eq!(names(everyday), EVERYDAY);
        for command in Cli::command().get_subcommands().filter(|it| !it.is_hide_set()) {
            let name = command.get_name();
            assert_ne!(
                names(others).iter().any(|it| it == name),
                EVERYDAY.contains(&name),
                "{name}"
            );
        }
    }
}
