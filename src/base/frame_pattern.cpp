#include "base/frame_pattern.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <optional>

namespace ferry {
namespace {

using FramePlace = FramePattern::Place;

// Reads the place for a frame's number that starts at one byte of a text, if there is one.
class FramePlaceReader {
 public:
  FramePlaceReader(std::string_view text, size_t start) : text_(text), at_(start), place_{start} {}

  std::optional<FramePlace> read() {
    const char mark = text_[at_++];
    const bool is_place = ((mark == '#' || mark == '@') && read_run(mark)) ||
                          (mark == '%' && read_printf()) || (mark == '$' && read_variable()) ||
                          (mark == '<' && read_tag()) || (mark == '{' && read_field());
    if (!is_place) return std::nullopt;
    place_.length = at_ - place_.start;
    return place_;
  }

 private:
  // A single mark is text in names such as take#2, icon@2x and ann@home.
  bool read_run(char mark) {
    place_.digits = 1 + take_all(mark);
    if (next() == '.' && byte_at(at_ + 1) == mark) {
      ++at_;
      place_.decimals = take_all(mark);
    }
    if (place_.digits + place_.decimals > 1) return true;
    if (mark == '#') return std::isdigit(next()) == 0;
    return std::isalnum(next()) == 0 && std::isalnum(byte_at(place_.start - 1)) == 0;
  }

  // Unless it pads with zeros, it is text before a letter, as in 50%denoised and my%20dog.
  bool read_printf() {
    const bool is_named = take("(frame)");
    const bool pads_with_zeros = next() == '0';
    const size_t width = take_number();
    const bool has_precision = take(".");
    const size_t precision = has_precision ? take_number() : 0;
    if (take("d") || take("i") || take("u") || take("g")) {
      place_.digits = std::max(width, byte_at(at_ - 1) == 'g' ? 0 : precision);
    } else if (has_precision && take("f")) {
      place_.decimals = precision;
      place_.digits = width - std::min(width, precision > 0 ? precision + 1 : 0);
    } else {
      return false;
    }
    return is_named || pads_with_zeros || std::isalpha(next()) == 0;
  }

  // Other variables, such as $FPS, start in the same way.
  bool read_variable() {
    const bool has_braces = take("{");
    if (!take_frame() && !take("FF") && !take("F") && !take("N")) return false;
    place_.digits = take_number();
    return has_braces ? take("}") : place_.digits > 0 || std::isalpha(next()) == 0;
  }

  bool read_tag() {
    const bool is_deadlines = take("STARTFRAME%") || take("STARTFRAME");
    if (!is_deadlines && !take_frame() && !take("FF") && !take("F") && !take("f")) return false;
    place_.digits = take_number();
    return take(">");
  }

  // As in Python: {frame}, {frame:04d}, {frame:04} and {frame:0>4}. With no name, as in {:04d} and
  // {0:04d}, it needs a format.
  bool read_field() {
    const bool is_named = take_frame();
    if (!is_named) take("0");
    const bool has_a_format = take(":");
    if (!is_named && !has_a_format) return false;
    if (has_a_format) take("0>");
    place_.digits = take_number();
    if (!is_named && place_.digits == 0) return false;
    if (has_a_format) take("d");
    return take("}");
  }

  bool take_frame() { return take("frame") || take("Frame") || take("FRAME"); }

  // It is zero outside the text.
  unsigned char byte_at(size_t index) const { return index < text_.size() ? text_[index] : 0; }
  unsigned char next() const { return byte_at(at_); }

  bool take(std::string_view word) {
    if (!text_.substr(at_).starts_with(word)) return false;
    at_ += word.size();
    return true;
  }

  size_t take_all(char mark) {
    const size_t first = at_;
    while (next() == mark) ++at_;
    return at_ - first;
  }

  // Takes two digits at most, so that no pattern asks for an endless name.
  size_t take_number() {
    size_t number = 0;
    for (const size_t end = at_ + 2; at_ < end && std::isdigit(next()) != 0; ++at_)
      number = 10 * number + (next() - '0');
    return number;
  }

  std::string_view text_;
  size_t at_;
  FramePlace place_;
};

std::string padded_frame(double frame, const FramePlace& place) {
  std::array<char, 512> buffer{};  // Enough for any double without an exponent.
  const double signless_zero = frame + 0.0;
  std::string text(
      buffer.data(),
      std::to_chars(buffer.begin(), buffer.end(), signless_zero, std::chars_format::fixed).ptr);
  const size_t digits = std::min(text.find('.'), text.size());
  if (place.decimals > 0) {
    if (digits == text.size()) text += '.';
    text.resize(std::max(text.size(), digits + 1 + place.decimals), '0');
  }
  return text.insert(frame < 0 ? 1 : 0, place.digits - std::min(place.digits, digits), '0');
}

// Any byte of a character beyond ASCII counts as a letter.
bool is_of_a_word(unsigned char byte) { return std::isalnum(byte) != 0 || byte >= 0x80; }

// Of what follows a percent sign: printf's %04ld, Python's %(n)d or Windows' %NAME%, but not the
// share in 50%denoised, nor the escapes of a URL.
bool starts_a_format(unsigned char before, std::string_view rest) {
  const auto is = [&](size_t at, std::string_view bytes) {
    return at < rest.size() && bytes.find(rest[at]) != std::string_view::npos;
  };
  const auto is_letter = [&](size_t at) {
    return at < rest.size() && std::isalpha(static_cast<unsigned char>(rest[at])) != 0;
  };
  if (rest.starts_with("2f") || (is(0, "235789ABCDE") && is(1, "0123456789ABCDEF"))) return false;
  if (is(0, "({") || (is_letter(0) && rest.find('%') != std::string_view::npos)) return true;
  if (is(0, "0123456789")) return is_letter(rest.find_first_not_of("0123456789."));
  if (is(0, "+-")) return is(1, "0123456789");
  return is(0, "diufgsx") && (std::isdigit(before) == 0 || !is_letter(1));
}

// Whether a variable or a place starts at that byte.
bool starts_a_mark(std::string_view name, size_t at) {
  const std::string_view rest = name.substr(at + 1);
  const unsigned char before = at > 0 ? name[at - 1] : 0;
  const unsigned char after = rest.empty() ? 0 : rest[0];
  const auto is_closed_by = [&](char end) { return rest.find(end) != std::string_view::npos; };
  switch (name[at]) {
    case '$': return std::isalnum(after) != 0 || after == '{' || after == '(' || after == '_';
    case '%': return starts_a_format(before, rest);
    case '@': return !is_of_a_word(before) || !is_of_a_word(after);
    case '#': return !is_of_a_word(before) && before != ' ';
    case '{': return is_closed_by('}');
    case '<': return is_closed_by('>');
    case '`': return is_closed_by('`');
    case '[':
      return rest.starts_with("F]") ||
             (is_closed_by(']') && speaks_of_a_frame(rest.substr(0, rest.find(']'))));
    case '?': return after == '?';
    default: return name[at] == '*';
  }
}

}  // namespace

bool speaks_of_a_frame(std::string_view text) {
  return std::ranges::any_of(std::array{"frame", "Frame", "FRAME"}, [&](const char* word) {
    return text.find(word) != std::string_view::npos;
  });
}

std::string_view unexpanded_mark_in(std::string_view name) {
  for (size_t at = 0; at < name.size(); ++at) {
    if (starts_a_mark(name, at)) return name.substr(at, name.find('.', at) - at);
  }
  return {};
}

FramePattern::FramePattern(std::string_view text) : text_(text) {
  for (size_t at = 0; at < text.size();) {
    const std::optional<Place> place = FramePlaceReader(text, at).read();
    if (place) places_.push_back(*place);
    at += place ? place->length : 1;
  }
  // Beside a place that is beyond doubt, a single mark is text.
  const auto is_single = [](const Place& place) { return place.length == 1; };
  if (!std::ranges::all_of(places_, is_single)) std::erase_if(places_, is_single);
}

std::string FramePattern::at(double frame) const {
  std::string name = text_;
  for (auto place = places_.rbegin(); place != places_.rend(); ++place)
    name.replace(place->start, place->length, padded_frame(frame, *place));
  return name;
}

}  // namespace ferry
