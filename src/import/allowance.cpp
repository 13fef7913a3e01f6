#include "import/allowance.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/error.h"

namespace ferry {
namespace {

std::string without_optional_prefixes(std::string_view name) {
  for (const std::string_view prefix : {"primvars:", "inputs:"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  constexpr std::string_view kArnoldOption = "arnold:global:";
  if (!name.starts_with(kArnoldOption)) return std::string(name);
  return fmt::format("arnold:{}", name.substr(kArnoldOption.size()));
}

std::string lower_case_letters(std::string_view word) {
  std::string letters;
  for (const unsigned char letter : word) {
    if (std::isalpha(letter)) letters += static_cast<char>(std::tolower(letter));
  }
  return letters;
}

bool is_name_of_one_thing(std::string_view word) {
  const auto is_lower = [](unsigned char letter) { return std::islower(letter) != 0; };
  const auto is_upper = [](unsigned char letter) { return std::isupper(letter) != 0; };
  const bool has_inner_capital =
      std::ranges::any_of(word, is_lower) && std::ranges::any_of(word.substr(1), is_upper);
  const bool spells_a_kind = std::ranges::any_of(kUnsupportedNames, [&](std::string_view kind) {
    return lower_case_letters(kind) == lower_case_letters(word);
  });
  return (has_inner_capital || word.find(':') != word.npos) && !spells_a_kind;
}

}  // namespace

void Allowance::add(std::string_view list) {
  std::string words(list);
  std::ranges::replace(words, ',', ' ');
  std::istringstream stream(words);
  for (std::string word; stream >> word;) {
    if (const std::optional<Unsupported> kind = find_unsupported(word)) {
      kinds_.set(static_cast<size_t>(*kind));
    } else if (word == "all") {
      kinds_.set();
    } else if (is_name_of_one_thing(word)) {
      names_.insert(without_optional_prefixes(word));
    } else {
      throw BadInput(
          "'{:.80}' is not `all`, nor a name such as arnold:spread, nor one of these kinds: {}",
          word, fmt::join(kUnsupportedNames, ", "));
    }
  }
}

bool Allowance::covers(Unsupported kind, std::string_view name) const {
  return kinds_[static_cast<size_t>(kind)] ||
         (!name.empty() && names_.contains(without_optional_prefixes(name)));
}

}  // namespace ferry
