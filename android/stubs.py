#!/usr/bin/env python3
"""stubs.py current.txt OUT.jar: turns Android's list of its public API into a jar that javac can compile against.

Debian's only android.jar is for Android 6. The classes here have signatures and constants, no code, and no generics.
Annotations are left to that older jar, since the list does not say how long they are kept.
"""

import re
import struct
import sys
import zipfile
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

PRIMITIVES = ["void", "boolean", "byte", "char", "short", "int", "long", "float", "double"]
PLAIN = dict(zip(PRIMITIVES, "VZBCSIJFD", strict=True))
# The access flags of a class file.
PUBLIC, FINAL, VARARGS, INTERFACE, ABSTRACT = 0x1, 0x10, 0x80, 0x200, 0x400
FLAGS = {"public": PUBLIC, "protected": 0x4, "static": 0x8, "final": FINAL, "abstract": ABSTRACT}
JAVA_8 = 52

# What each type variable is erased to.
Bounds = dict[str, str]


@dataclass
class Class:
    flags: int
    parent: str
    interfaces: list[str]
    bounds: Bounds
    is_annotation: bool
    # Flags, name, descriptor and the text of its value.
    fields: list[tuple[int, str, str, str]] = field(default_factory=list)
    # By name and descriptor: the flags, and what it throws.
    methods: dict[tuple[str, str], tuple[int, list[str]]] = field(default_factory=dict)


def erase(line: str) -> tuple[str, Bounds]:
    """Takes off annotations and generics, and gives the bounds of the type variables that were declared."""
    line = re.sub(r'@(?!interface)[\w.]+(\((?:"[^"]*"|[^()"]|\([^()]*\))*\))? ?', "", line)
    before = r"(?:class|interface) [\w.]+|(?:public|protected|static|final|abstract|default) "
    bounds = {}
    if declared := re.search(f"(?:{before})<(.*)", line):
        inside = declared[1]
        while re.search(r"<[^<>]*>", inside.split("(")[0]) and "<" in inside.split(">")[0]:
            inside = re.sub(r"<[^<>]*>", "", inside, count=1)
        for name, *rest in (it.split() for it in inside.split(">")[0].split(",")):
            bounds[name] = rest[1] if rest else "Object"
    while re.search(r"<[^<>]*>", line):
        line = re.sub(r"<[^<>]*>", "", line)
    return line, bounds


def binary(name: str) -> str:
    parts = name.split(".")
    package = [it for it in parts[:-1] if it[0].islower()]
    return "/".join([*(package or ["java", "lang"]), "$".join(parts[len(package) :])])


def descriptor(name: str, bounds: Bounds) -> str:
    name = name.replace("...", "[]")
    base = name.replace("[]", "")
    while base in bounds:
        base = bounds[base]
    return "[" * name.count("[]") + (PLAIN.get(base) or f"L{binary(base)};")


def flags_in(words: Iterable[str]) -> int:
    return sum(FLAGS.get(it, 0) for it in words)


def read_class(words: list[str], bounds: Bounds) -> tuple[str, Class]:
    at = next(i for i, it in enumerate(words) if it in {"class", "interface", "@interface", "enum"})
    kind, name, *rest = words[at:]
    flags = flags_in(words[:at]) | (INTERFACE | ABSTRACT if "interface" in kind else 0)
    parent = rest[1] if kind == "class" and rest[:1] == ["extends"] else "Object"
    interfaces = [it for it in rest if it not in {"extends", "implements", parent}]
    return name, Class(flags, parent, interfaces, bounds, kind == "@interface")


def add_method(this: Class, line: str, bounds: Bounds) -> None:
    start, arguments, tail = re.split(r"[()]", line.rstrip(";"), maxsplit=2)
    head, bounds = start.split(), this.bounds | bounds
    flags = flags_in(head) | (VARARGS if "..." in arguments else 0)
    if this.flags & INTERFACE and not {"default", "static"} & set(head):
        flags |= ABSTRACT
    name, result = ("<init>", "void") if head[0] == "ctor" else (head[-1], head[-2])
    kinds = "".join(descriptor(it.split()[0], bounds) for it in arguments.split(",") if it)
    throws = tail.replace(",", " ").split()[1:] if "throws" in tail else []
    this.methods[name, f"({kinds}){descriptor(result, bounds)}"] = flags, [bounds.get(it, it) for it in throws]


def read(lines: Iterable[str]) -> dict[str, Class]:
    classes, package = {}, ""
    for whole in map(str.strip, lines):
        declaration, _, value = whole.partition(" = ") if whole.startswith("field") else (whole, "", "")
        line, bounds = erase(declaration)
        words = line.replace(",", " ").rstrip(";{").split()
        if not words or line[0] in "/}":
            continue
        if words[0] == "package":
            package = words[1]
        elif line.endswith("{"):
            name, this = read_class(words, bounds)
            classes[binary(f"{package}.{name}")] = this
        elif words[0] in {"field", "enum_constant"}:
            this.fields.append((flags_in(words), words[-1], descriptor(words[-2], this.bounds), value))
        elif words[0] in {"method", "ctor"}:
            add_method(this, line, bounds)
    return {name: it for name, it in classes.items() if not it.is_annotation}


def u2(*numbers: int) -> bytes:
    return struct.pack(f">{len(numbers)}H", *numbers)


class Pool:
    """A class file's constants. Each method gives the number of one."""

    def __init__(self) -> None:
        self.entries: dict[bytes, int] = {}

    def entry(self, tag: int, data: bytes) -> int:
        return self.entries.setdefault(bytes([tag]) + data, len(self.entries) + 1)

    def text(self, text: str) -> int:
        return self.entry(1, u2(len(text.encode())) + text.encode())

    def kind(self, name: str) -> int:
        return self.entry(7, u2(self.text(name)))

    def value(self, kind: str, text: str) -> int | None:
        if kind == "I" and (number := re.match(r"(-?\d+);", text)):
            return self.entry(3, struct.pack(">i", int(number[1])))
        string = re.match(r'"([^\\]*)";', text)
        return self.entry(8, u2(self.text(string[1]))) if string else None


def encode(name: str, classes: dict[str, Class]) -> bytes:
    this, pool = classes[name], Pool()

    def one_attribute(title: str, data: bytes) -> bytes:
        return u2(1, pool.text(title)) + struct.pack(">I", len(data)) + data

    def kinds(names: list[str]) -> bytes:
        return u2(len(names), *(pool.kind(binary(it)) for it in names))

    body = u2(this.flags & (FINAL | INTERFACE | ABSTRACT) | PUBLIC, pool.kind(name), pool.kind(binary(this.parent)))
    body += kinds(this.interfaces) + u2(len(this.fields))
    for flags, member, kind, text in this.fields:
        body += u2(flags, pool.text(member), pool.text(kind))
        value = pool.value(kind, text)
        body += one_attribute("ConstantValue", u2(value)) if value else u2(0)
    body += u2(len(this.methods))
    for (member, kind), (flags, throws) in this.methods.items():
        body += u2(flags, pool.text(member), pool.text(kind)) + one_attribute("Exceptions", kinds(throws))
    inner = [(it, *it.rsplit("$", 1)) for it in classes if "$" in it and name in {it, it.rpartition("$")[0]}]
    rows = (u2(pool.kind(it), pool.kind(outer), pool.text(own), classes[it].flags) for it, outer, own in inner)
    body += one_attribute("InnerClasses", u2(len(inner)) + b"".join(rows))
    return b"\xca\xfe\xba\xbe" + u2(0, JAVA_8, len(pool.entries) + 1) + b"".join(pool.entries) + body


def main() -> None:
    classes = read(Path(sys.argv[1]).read_text().splitlines())
    with zipfile.ZipFile(sys.argv[2], "w") as jar:
        for name in classes:
            jar.writestr(f"{name}.class", encode(name, classes))


if __name__ == "__main__":
    main()
