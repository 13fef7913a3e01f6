#include "live/shot_file/json_text.h"

#include <fmt/format.h>

#include <map>
#include <optional>
#include <vector>

#include "base/error.h"
#include "shading/shot/item_matching.h"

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

  std::string_view between(size_t start, size_t end) const {
    return text_.substr(start, end - start);
  }
  std::string_view value_of(const Entry& entry) const { return between(entry.value, entry.end); }

  // Past the comments that follow on the same line, unless another entry does too.
  size_t end_of_remarks(size_t at) const {
    for (size_t end = at;;) {
      const size_t next = text_.find_first_not_of(" \t", end);
      if (text_[next] == '\r' || text_[next] == '\n') return end;
      if (text_[next] != '/') return at;
      end = end_of_comment(next);
    }
  }

  // Past any white space and comments.
  size_t skip_blanks(size_t at) const {
    while (true) {
      at = text_.find_first_not_of(kSpace, at);
      if (text_.at(at) != '/') return at;
      at = end_of_comment(at);
    }
  }

  // All that the text has, each with the space that must follow it.
  std::string comments() const {
    std::string comments;
    for (size_t at = 0; (at = text_.find_first_of("\"/", at)) != text_.npos;) {
      const size_t end = text_[at] == '"' ? end_of_string(at) : end_of_comment(at);
      if (text_[at] == '/') comments.append(between(at, end)) += text_[at + 1] == '/' ? '\n' : ' ';
      at = end;
    }
    return comments;
  }

  // The text must be only white space and comments. Returns the place of the last blank line
  // between its comments, or else the end of its first line, or else zero.
  size_t start_of_last_paragraph() const {
    std::optional<size_t> start;
    for (size_t at = 0; at < text_.size();) {
      const size_t next = std::min(text_.find('/', at), text_.size());
      if (std::ranges::count(between(at, next), '\n') > (start ? 1 : 0)) start = at;
      at = next < text_.size() ? end_of_comment(next) : next;
    }
    return start.value_or(0);
  }

 private:
  size_t end_of_comment(size_t at) const {
    return text_[at + 1] == '/' ? text_.find_first_of("\r\n", at) : text_.find("*/", at + 2) + 2;
  }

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

bool is_blank(std::string_view text) { return text.find_first_not_of(kSpace) == text.npos; }

// An object or a list, cut so that its entries can be changed, moved, added and taken out. Each
// keeps the comments that stand before it, and those that end its line.
class Layout {
 public:
  struct Piece {
    std::string before;
    std::string key;  // With its colon.
    std::string value;
    std::string before_comma;
    std::string after;
  };

  Layout(const Scanner& scanner, const Entry& container)
      : entries(scanner.entries_of(container)), text_(scanner.value_of(container)) {
    size_t at = container.value + 1;
    for (const Entry& entry : entries) {
      const bool has_comma = &entry != &entries.back();
      const size_t comma = has_comma ? scanner.skip_blanks(entry.end) : entry.end;
      const size_t rest = comma + (has_comma ? 1 : 0);
      const size_t end = scanner.end_of_remarks(rest);
      const auto copy = [&](size_t from, size_t to) {
        return std::string(scanner.between(from, to));
      };
      pieces.push_back({copy(at, entry.start), copy(entry.start, entry.value),
                        copy(entry.value, entry.end), copy(entry.end, comma), copy(rest, end)});
      at = end;
    }
    ending = scanner.between(at, container.end - 1);
    if (pieces.empty()) return;
    opening_ = space_before(pieces.front());
    separator_ = space_before(pieces.back());
    if (pieces.size() == 1 && separator_.empty()) separator_ = " ";
  }

  Piece new_piece(const std::string& key, std::string_view value) const {
    return {separator_, text_[0] == '{' ? Json(key).dump() + ": " : "", std::string(value)};
  }

  // The comments of an entry that is taken out stay, before whatever followed it.
  void leave_comments_of(size_t index) {
    std::string comments = comments_of(pieces[index]);
    std::string& next = index + 1 < pieces.size() ? pieces[index + 1].before : ending;
    if (comments.empty()) return;
    append(comments, next.empty() ? " " : next);
    next = std::move(comments);
  }

  // Takes out an entry, and puts its comments after all the others, under a heading. Those that a
  // blank line sets apart from it, or that end the line of the opening bracket, are about more than
  // the entry, and stay where they are.
  void erase(size_t index, std::string_view heading) {
    Piece own = pieces[index];
    const size_t paragraph = Scanner(own.before).start_of_last_paragraph();
    pieces[index] = {own.before.substr(0, paragraph)};
    own.before.erase(0, paragraph);
    leave_comments_of(index);
    pieces.erase(pieces.begin() + static_cast<ptrdiff_t>(index));

    const std::string comments = comments_of(own);
    if (comments.empty()) return;
    const std::string space = ending.substr(ending.find_last_not_of(kSpace) + 1);
    ending.resize(ending.size() - space.size());
    for (const std::string& part :
         {fmt::format("{}/* {} */", separator_, heading), comments, space})
      append(ending, part);
  }

  std::string text_of(const std::vector<Piece>& wanted) const {
    std::string text(1, text_.front());
    std::string blanks;
    for (const Piece& piece : wanted) {
      const bool is_first = &piece == &wanted.front();
      const bool was_first = piece.before == opening_;
      append(blanks, is_first && is_blank(piece.before)               ? opening_
                     : !is_first && was_first && piece.before.empty() ? separator_
                                                                      : piece.before);
      text += fmt::format("{}{}{}{}{}", blanks, piece.key, piece.value, piece.before_comma,
                          &piece == &wanted.back() ? "" : ",");
      blanks = piece.after;
    }
    append(blanks, ending);
    return text + blanks + text_.back();
  }

  const std::vector<Entry> entries;
  std::vector<Piece> pieces;  // One for each entry.
  std::string ending;

 private:
  // Returns them with the white space before and between them, and with none after.
  static std::string comments_of(const Piece& piece) {
    std::string comments;
    const std::string within = " " + Scanner(piece.key + piece.value).comments();
    for (const std::string& part : {piece.before, within, piece.before_comma, piece.after}) {
      if (!is_blank(part)) append(comments, part.substr(0, part.find_last_not_of(kSpace) + 1));
    }
    return comments;
  }

  // The line break and the indent, if it starts a line.
  static std::string space_before(const Piece& piece) {
    const std::string space = piece.before.substr(piece.before.find_last_not_of(kSpace) + 1);
    const size_t line_feed = space.rfind('\n');
    if (line_feed == space.npos) return space;
    return space.substr(line_feed - (line_feed > 0 && space[line_feed - 1] == '\r' ? 1 : 0));
  }

  // Joins two runs of white space and comments, so that no entry ends up inside a comment.
  static void append(std::string& blanks, std::string_view more) {
    const bool is_open = blanks.find("//", blanks.find_last_of("\r\n") + 1) != blanks.npos;
    if (is_open && !more.starts_with('\r') && !more.starts_with('\n')) blanks += '\n';
    blanks += more;
  }

  std::string_view text_;
  std::string opening_;
  std::string separator_ = " ";
};

// For each entry of the old container, which of the wanted one's it becomes.
ItemMatches match_entries(const std::vector<Entry>& entries, const Json& old,
                          const std::vector<Entry>& models, const Json& wanted) {
  const auto is_object = [](const Json& item) { return item.is_object(); };
  if (old.is_array() && std::ranges::all_of(old, is_object) &&
      std::ranges::all_of(wanted, is_object))
    return match_items(old, wanted);
  std::map<std::string_view, size_t> places;
  for (const Entry& model : models) places.emplace(model.key, places.size());
  ItemMatches matches;
  for (const Entry& entry : entries) {
    const auto found = places.find(entry.key);
    matches.push_back(found == places.end() ? std::nullopt : std::optional(found->second));
  }
  return matches;
}

// A value in a document's text, and what it means.
struct Source {
  Source part(const Entry& inner) const {
    return {scanner, inner, json[Json::json_pointer() / inner.key]};
  }

  const Scanner& scanner;
  Entry entry;
  const Json& json;
};

std::string rewritten(const Source& old, const Source& model) {
  if (old.json == model.json) return std::string(old.scanner.value_of(old.entry));
  if (old.json.is_primitive() || old.json.type() != model.json.type())
    return Scanner(old.scanner.value_of(old.entry))
        .comments()
        .append(model.scanner.value_of(model.entry));

  Layout layout(old.scanner, old.entry);
  const std::vector<Entry> models = model.scanner.entries_of(model.entry);
  const ItemMatches matches = match_entries(layout.entries, old.json, models, model.json);
  // A list takes the model's order. An object keeps its own, and new keys go last.
  std::map<size_t, Layout::Piece> by_place;
  std::vector<bool> is_kept(models.size());
  for (size_t index = 0; index < matches.size(); ++index) {
    const std::optional<size_t> now = matches[index];
    if (!now) {
      layout.leave_comments_of(index);
      continue;
    }
    is_kept[*now] = true;
    Layout::Piece& piece = by_place[old.json.is_array() ? *now : index] = layout.pieces[index];
    piece.value = rewritten(old.part(layout.entries[index]), model.part(models[*now]));
  }
  for (size_t index = 0; index < models.size(); ++index) {
    if (is_kept[index]) continue;
    by_place[old.json.is_array() ? index : matches.size() + index] =
        layout.new_piece(models[index].key, model.scanner.value_of(models[index]));
  }
  std::vector<Layout::Piece> pieces;
  pieces.reserve(by_place.size());
  for (auto& placed : by_place) pieces.push_back(std::move(placed.second));
  return layout.text_of(pieces);
}

}  // namespace

Json parse_json_text(std::string_view text) {
  return Json::parse(text, nullptr, true, /*ignore_comments=*/true);
}

void set_json_values(std::string& text, std::string_view model) {
  const Scanner old(text);
  const Scanner wanted(model);
  const Entry whole = old.find(Json::json_pointer());
  text.replace(whole.value, whole.end - whole.value,
               rewritten({old, whole, parse_json_text(text)},
                         {wanted, wanted.find(Json::json_pointer()), parse_json_text(model)}));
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
    text.replace(old->value, old->end - old->value,
                 Scanner(scanner.value_of(*old)).comments().append(value));
    return;
  }
  Layout layout(scanner, container);
  layout.pieces.push_back(layout.new_piece(path.back(), value));
  if (entries.empty() && path.parent_pointer().empty()) {
    layout.pieces[0].key.insert(0, "\n  ");
    layout.ending.insert(0, "\n");
  }
  text.replace(container.value, container.end - container.value, layout.text_of(layout.pieces));
}

void erase_json_text(std::string& text, const Json::json_pointer& path, std::string_view heading) {
  const Scanner scanner(text);
  const Entry container = scanner.find(path.parent_pointer());
  Layout layout(scanner, container);
  const auto old = std::ranges::find(layout.entries, path.back(), &Entry::key);
  FERRY_ASSERT(old != layout.entries.end());
  layout.erase(old - layout.entries.begin(), heading);
  text.replace(container.value, container.end - container.value, layout.text_of(layout.pieces));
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
