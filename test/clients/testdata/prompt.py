"""Runs a file as if it were pasted at Python's prompt, and stops at the first error."""

import code
import sys
from pathlib import Path


class Prompt(code.InteractiveConsole):
    def write(self, data: str) -> None:
        """Is given only errors."""
        sys.exit(data)


sys.displayhook = lambda _: None
prompt = Prompt()
for line in [*Path(sys.argv[1]).read_text().splitlines(), ""]:
    prompt.push(line)
