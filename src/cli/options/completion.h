#pragma once

#include <CLI/CLI.hpp>
#include <span>
#include <string>
#include <vector>

namespace ferry {

// What may come next on a command line. It is read from the commands' own definitions, where an
// option's type name says what it takes: FILE, PATH or DIR; a choice such as "on|off"; and after a
// final comma, a list of those.
struct Completion {
  enum class Kind { kWords, kFiles, kFolders };  // The shell itself finds the last two.
  struct Word {
    std::string text;
    std::string meaning;
  };

  Kind kind = Kind::kWords;
  std::vector<Word> words;
};

// `typed` is what follows the program's name, and `begun` the word at the cursor. If that is
// "--option=value", the completion is of the value alone.
Completion complete(const CLI::App& program, std::span<const std::string> typed, std::string begun);

}  // namespace ferry
