#include <fmt/format.h>

#include <iostream>
#include <map>

#include "base/error.h"
#include "cli/commands/commands.h"
#include "cli/options/completion.h"

// The scripts know nothing of the commands. At each Tab they give `ferry completion --next` the
// words so far, one a line. It answers "files", "folders", or "words" and then lines of a word, a
// tab and its meaning.
namespace ferry {
namespace {

constexpr const char* kBash = R"script(_ferry() {
  local word words=() lines previous=
  for word in "${COMP_WORDS[@]:0:COMP_CWORD+1}"; do  # Bash has cut them at each = and :.
    if [[ $word == [=:] || $previous == [=:] ]]; then words[-1]+=$word; else words+=("$word"); fi
    previous=$word
  done
  mapfile -t lines < <(printf '%s\n' "${words[@]:1}" | "${1/#\~/$HOME}" completion --next)
  case ${lines[0]-} in
    files) compopt -o default ;;
    folders) compopt -o dirnames ;;
  esac
  lines=("${lines[@]:1}")
  COMPREPLY=("${lines[@]%%$'\t'*}")
}
complete -F _ferry ferry
)script";

constexpr const char* kZsh = R"script(#compdef ferry
_ferry() {
  local -a lines choices
  lines=(${(f)"$(print -rl -- "${(@)words[2,CURRENT-1]}" "$PREFIX" | ${~words[1]} completion --next)"})
  compset -P 1 '--[^=]#='
  case $lines[1] in
    files) _files ;;
    folders) _files -/ ;;
    words)
      choices=(${${${lines[2,-1]}/%$'\t'}/$'\t'/:})
      _describe ferry choices ;;
  esac
}
if [[ $funcstack[1] == _ferry ]]; then _ferry; else compdef _ferry ferry; fi
)script";

constexpr const char* kFish = R"script(function __ferry_complete
    set -l words (commandline --current-process --tokenize --cut-at-cursor)
    set -l begun (commandline --current-token --cut-at-cursor)
    set -l program (string replace --regex '^~' $HOME -- $words[1])
    set -l lines (printf '%s\n' $words[2..] "$begun" | $program completion --next)
    set -l option (string match --regex -- '^--[^=]*=' "$begun")
    set -l value (string replace --regex -- '^--[^=]*=' '' "$begun")
    switch "$lines[1]"
        case files
            printf '%s\n' "$option"(__fish_complete_path "$value")
        case folders
            printf '%s\n' "$option"(__fish_complete_directories "$value")
        case words
            printf '%s\n' "$option"$lines[2..]
    end
end
complete --command ferry --no-files --arguments '(__ferry_complete)'
)script";

void print_script(const std::string& shell) {
  const std::map<std::string, const char*> scripts = {
      {"bash", kBash}, {"zsh", kZsh}, {"fish", kFish}};
  if (!scripts.contains(shell)) throw BadInput("name a shell: bash, zsh or fish");
  fmt::print("{}", scripts.at(shell));
}

void print_next(const CLI::App& program) {
  std::vector<std::string> typed;
  for (std::string word; std::getline(std::cin, word);) typed.push_back(word);
  if (typed.empty()) throw BadInput("--next: standard input has no word to complete");
  const Completion next = complete(program, std::span(typed).first(typed.size() - 1), typed.back());
  constexpr const char* kKinds[] = {"words", "files", "folders"};
  fmt::print("{}\n", kKinds[static_cast<int>(next.kind)]);
  for (const Completion::Word& word : next.words) fmt::print("{}\t{}\n", word.text, word.meaning);
}

}  // namespace

void add_completion_command(CLI::App& program) {
  const auto shell = std::make_shared<std::string>();
  CLI::App& command =
      *program.add_subcommand("completion", "Print the script that makes Tab work in a shell");
  command.add_option("SHELL", *shell, "Whose script to print")->type_name("bash|zsh|fish");
  const CLI::Option* next = command.add_flag("--next")->group("");
  command.footer(
      "The Debian package installs all three. Without it, put `source <(ferry completion bash)`\n"
      "in ~/.bashrc, or the same for zsh in ~/.zshrc, after compinit.");
  command.callback([shell, next, &program] {
    if (next->empty()) {
      print_script(*shell);
    } else {
      print_next(program);
    }
  });
}

}  // namespace ferry
