# What the demo and the drill share: the homeport that make built, and a way to show their work.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/bin:$PATH

bold='' plain=''
if [[ -t 1 ]]; then bold=$'\e[1m' plain=$'\e[0m'; fi

# step prints a heading.
step() { printf '\n%s== %s%s\n' "$bold" "$*" "$plain"; }

# show prints a command as one would type it, and runs it.
show() {
  local word line='$'
  for word; do
    if [[ $word =~ ^[[:alnum:]_./:=-]+$ ]]; then line+=" $word"; else line+=" '$word'"; fi
  done
  printf '\n%s\n' "$line" >&2
  "$@"
}

# refused is show for a command that must fail.
refused() {
  if show "$@"; then
    echo "That should have been refused." >&2
    exit 1
  fi
}

# field prints the first value of that name in the JSON on standard input.
field() { grep -o "\"$1\": *\"\{0,1\}[^\",]*" | sed -n '1s/^[^:]*: *"\{0,1\}//p'; }
