"""Control flow in src/ is written with `if`, and never hidden in `?:` or `std::exchange`.

Both remain good for values: `?:` to choose one, and `std::exchange` to take one out of a member.
"""

import dataclasses
import re

COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|^#.*|R"(\w*)\((?s:.*?)\)\1"|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\])'""", re.MULTILINE
)
# What comes before a brace that opens the body of a lambda, or of a function that returns nothing.
LAMBDA = re.compile(r"\]\s*(\(.*\))?\s*(mutable\s*)?(->[^()]*)?$", re.DOTALL)
VOID_FUNCTION = re.compile(r"\s*((inline|static|virtual|template\s*<.*>)\s+)*void\s", re.DOTALL)
BLOCK = re.compile(r"(^|\)|:|\b(else|try|do|const))\s*$|^\s*(class|struct|namespace)\b")
# What may stand before a statement: a label, or the head of an `if` or a loop.
GUARD = re.compile(r"\s*(else\b|(default|case\s.*?)(?<!:):(?!:)|(if|for|while)\s*\(\))")
ASSIGNMENT = re.compile(r"(?<![=!<>])=(?!=)")


def code_of(source):
    """The text with its comments and literals blanked, and every character in its place."""
    return COMMENT_OR_LITERAL.sub(lambda m: re.sub(r"[^\n]", " ", m[0]), source.read_text())


def after_parentheses(code, start):
    """The position after the parenthesis that closes the one at `start`."""
    depth = 0
    for position in range(start, len(code)):
        depth += (code[position] == "(") - (code[position] == ")")
        if depth == 0:
            return position + 1
    return len(code)


def exchanges_that_decide(code):
    """Yields the position of each `std::exchange` whose result is tested."""
    conditions = [
        range(match.end(), after_parentheses(code, match.end() - 1))
        for match in re.finditer(r"\b(if|while)\s*\(", code)
    ]
    for match in re.finditer(r"(!\s*|[=!]=\s*)?std::exchange\(", code):
        rest = code[after_parentheses(code, match.end() - 1) :]
        is_tested = match[1] or re.match(r"\s*([=!]=|&&|\|\||\?)", rest)
        if is_tested or any(match.start() in condition for condition in conditions):
            yield match.start()


@dataclasses.dataclass
class Scope:
    """What lies between two brackets."""

    has_statements: bool
    returns_void: bool
    statement: str = ""  # The one that is being read, without what its brackets enclose.

    def inner(self, bracket):
        if bracket == "{" and LAMBDA.search(self.statement):
            return Scope(True, False)
        if bracket == "{" and self.has_statements and BLOCK.search(self.statement):
            return Scope(True, self.returns_void or bool(VOID_FUNCTION.match(self.statement)))
        return Scope(False, self.returns_void)

    def wants_no_value(self):
        statement = self.statement
        while guard := GUARD.match(statement):
            statement = statement[guard.end() :]
        if re.match(r"\s*return\b", statement):
            return self.returns_void
        return not ASSIGNMENT.search(statement)


def conditionals_that_branch(code):
    """Yields the position of each `?:` whose value is not used, or is returned as void."""
    scopes = [Scope(True, False)]
    for position, character in enumerate(code):
        scope = scopes[-1]
        if character in "([{":
            scopes.append(scope.inner(character))
        elif character in ")]}" and len(scopes) > 1:
            scopes.pop()
            if scope.has_statements and not LAMBDA.search(scopes[-1].statement):
                scopes[-1].statement = ""
            else:
                scopes[-1].statement += "[]" if character == "]" else "()"
        elif character == ";":
            scope.statement = ""
        else:
            is_first = character == "?" and "?" not in scope.statement
            if is_first and scope.has_statements and scope.wants_no_value():
                yield position
            scope.statement += character


def check_control_flow(root):
    """Yields a message for each fault under root/src."""
    for source in sorted(root.glob("src/**/*")):
        if source.suffix not in (".h", ".cpp"):
            continue
        code = code_of(source)
        for find, what in (exchanges_that_decide, "std::exchange"), (conditionals_that_branch, "?:"):
            for position in find(code):
                line = code.count("\n", 0, position) + 1
                yield f"{source.relative_to(root)}:{line}: {what} hides control flow; write `if`"
