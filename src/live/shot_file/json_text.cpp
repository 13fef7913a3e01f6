#include "live/shot_file/json_text.h"

#include <fmt/format.h>

#include <vector>

#include "base/error.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kSpace = " \t\r\n";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// A member of an object, or an item of a list, whose key is then its index. The rest are offsets.
struct Entry {
  std::string key;
  size_t start = 0;
  size_t value = 0;
  size_t end = 0;
};

class Scanner {
 public:
  explicit Scanner(std::string_view text) : text_(text) {}

  // The whole document's entry, or that of a part of it.
  Entry find(const Json::json_pointer& path) const {
    if (path.empty()) {
      const size_t start =
          skip_blanks(text_.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
      return {"", start, start, end_of_value(start)};
    }
    const std::vector<Entry> siblings = entries_of(find(path.parent_pointer()));
    const auto found = std::ranges::find(siblings, path.back(), &Entry::key);
    FERRY_ASSERT(found != siblings.end());
    return *found;
  }

  std::vector<Entry> entries_of(const Entry& container) const {
    std::vector<Entry> entries;
    for (size_t at = skip_blanks(container.value + 1); at + 1 < container.end;) {
      Entry entry{std::to_string(entries.size()), at, at};
      if (text_[container.value] == '{') {
        const size_t key_end = end_of_string(at);
        entry.key = Json::parse(text_.substr(at, key_end - at));
        entry.value = skip_blanks(skip_blanks(key_end) + 1);
      }
      entry.end = end_of_value(entry.value);
      at = skip_blanks(entry.end);
      if (text_[at] == ',') at = skip_blanks(at + 1);
      entries.push_back(std::move(entry));
    }
    return entries;
  }

  // Past any white space and comments.
  size_t skip_blanks(size_t at) const {
    while (true) {
      at = text_.find_first_not_of(kSpace, at);
      if (text_.at(at) != '/') return at;
      at = text_[at + 1] == '/' ? text_.find_first_of("\r\n", at) : text_.find("*/", at + 2) + 2;
    }
  }

 private:
  size_t end_of_string(size_t at) const {
    for (++at; text_.at(at) != '"'; ++at) {
      if (text_[at] == '\\') ++at;
    }
    return at + 1;
  }

  size_t end_of_value(size_t at) const {
    if (text_[at] == '"') return end_of_string(at);
    if (text_[at] != '{' && text_[at] != '[') return text_.find_first_of(",]}/ \t\r\n", at);
    for (int depth = 0;; at = skip_blanks(at)) {
      const char letter = text_[at];
      at = letter == '"' ? end_of_string(at) : at + 1;
      if (letter == '{' || letter == '[') ++depth;
      if ((letter == '}' || letter == ']') && --depth == 0) return at;
    }
  }

  std::string_view text_;
};

// A new entry goes on a line of its own if the last one has one. It then follows any comment at the
// end of that line, since the comment is about the old entry.
void append_entry(std::string& text, const Entry& last, const std::string& entry) {
  const size_t before = text.find_last_not_of(" \t", last.start - 1);
  if (text[before] != '\n') {
    text.insert(last.end, fmt::format(", {}", entry));
    return;
  }
  size_t place = text.find_first_not_of(" \t", last.end);
  place = text.compare(place, 2, "//") == 0 ? text.find_first_of("\r\n", place) : last.end;
  const size_t line_break = before - (text[before - 1] == '\r' ? 1 : 0);
  text.insert(place, text.substr(line_break, last.start - line_break) + entry);
  text.insert(last.end, 1, ',');
}

// Takes the entry and one comma out. The comments around it stay.
void erase_entry(std::string& text, const Json::json_pointer& path) {
  const Scanner scanner(text);
  const std::vector<Entry> entries = scanner.entries_of(scanner.find(path.parent_pointer()));
  const auto entry = std::ranges::find(entries, path.back(), &Entry::key);
  const bool is_last = entry + 1 == entries.end();
  const size_t comma =
      scanner.skip_blanks(is_last && entries.size() > 1 ? entry[-1].end : entry->end);
  // The white space before it goes too, unless that may end a comment.
  const size_t gap =
      entry == entries.begin() ? entry->start : scanner.skip_blanks(entry[-1].end) + 1;
  const size_t start = text.find_first_not_of(kSpace, gap) == entry->start ? gap : entry->start;
  if (!is_last) text.erase(comma, 1);
  text.erase(start, entry->end - start);
  if (is_last && entries.size() > 1) text.erase(comma, 1);
}

void set_values_at(std::string& text, const Json::json_pointer& path, const Json& old,
                   std::string_view model, const Json& wanted) {
  if (old == wanted) return;
  if (old.is_primitive() || old.type() != wanted.type())
    return set_json_text(text, path, json_text_at(model, path));
  const auto has = [](const Json& container, const std::string& key) {
    return container.contains(Json::json_pointer() / key);
  };
  std::vector<std::string> unwanted;
  for (const auto& entry : old.items()) {
    if (!has(wanted, entry.key())) unwanted.insert(unwanted.begin(), entry.key());
  }
  for (const std::string& key : unwanted) erase_entry(text, path / key);
  for (const auto& entry : wanted.items()) {
    const Json::json_pointer part = path / entry.key();
    if (has(old, entry.key())) {
      set_values_at(text, part, old[Json::json_pointer() / entry.key()], model, entry.value());
    } else {
      set_json_text(text, part, json_text_at(model, part));
    }
  }
}

}  // namespace

Json parse_json_text(std::string_view text) {
  return Json::parse(text, nullptr, true, /*ignore_comments=*/true);
}

void set_json_values(std::string& text, std::string_view model) {
  set_values_at(text, Json::json_pointer(), parse_json_text(text), model, parse_json_text(model));
}

std::string_view json_text_at(std::string_view text, const Json::json_pointer& path) {
  const Entry entry = Scanner(text).find(path);
  return text.substr(entry.value, entry.end - entry.value);
}

void set_json_text(std::string& text, const Json::json_pointer& path, std::string_view value) {
  const Scanner scanner(text);
  const Entry container = scanner.find(path.parent_pointer());
  const std::vector<Entry> entries = scanner.entries_of(container);
  if (const auto old = std::ranges::find(entries, path.back(), &Entry::key); old != entries.end()) {
    text.replace(old->value, old->end - old->value, value);
    return;
  }
  std::string entry(value);
  if (text[container.value] == '{') entry = fmt::format("{}: {}", Json(path.back()).dump(), value);
  if (!entries.empty()) return append_entry(text, entries.back(), entry);
  if (path.parent_pointer().empty()) entry = fmt::format("\n  {}\n", entry);
  text.insert(container.value + 1, entry);
}

std::string to_json_text(const Json& value) {
  if (value.is_primitive()) return value.dump();
  std::vector<std::string> entries;
  for (const auto& entry : value.items()) {
    const std::string key = value.is_object() ? Json(entry.key()).dump() + ": " : "";
    entries.push_back(key + to_json_text(entry.value()));
  }
  if (value.is_object()) return fmt::format("{{{}}}", fmt::join(entries, ", "));
  return fmt::format("[{}]", fmt::join(entries, ", "));
}

}  // namespace ferry
