#include "import/ply_header.h"

#include <algorithm>

#include "base/error.h"
#include "import/parse_number.h"

namespace ferry {
namespace {

constexpr size_t kMaxElements = 64;
constexpr size_t kMaxProperties = 256;

using HeaderWords = std::vector<std::string_view>;

HeaderWords split(std::string_view line) {
  constexpr std::string_view kSpace = " \t\r";
  HeaderWords words;
  for (size_t begin = line.find_first_not_of(kSpace); begin != line.npos;) {
    const size_t end = line.find_first_of(kSpace, begin);
    words.push_back(line.substr(begin, end - begin));
    begin = line.find_first_not_of(kSpace, end);
  }
  return words;
}

class HeaderReader {
 public:
  explicit HeaderReader(InputStream& input) : input_(input) {}

  PlyHeader read() && {
    if (!input_.peek(3).starts_with("ply")) throw BadInput("{}: is not a PLY file", input_.name());
    next_line();
    bool has_format = false;
    for (HeaderWords words = next_line(); words != HeaderWords{"end_header"}; words = next_line()) {
      if (words.empty() || words[0] == "comment" || words[0] == "obj_info") continue;
      if (words[0] == "format" && words.size() == 3) {
        header_.format = format(words[1]);
        has_format = true;
      } else if (words[0] == "element" && words.size() == 3) {
        add_element(words);
      } else if (words[0] == "property" && !header_.elements.empty()) {
        add_property(words);
      } else {
        fail("cannot understand the line that starts with", words[0]);
      }
    }
    if (!has_format) fail("the header lacks", "format");
    return std::move(header_);
  }

 private:
  [[noreturn]] void fail(std::string_view problem, std::string_view word) const {
    throw BadInput("{}:{}: {} \"{}\"", input_.name(), header_.lines, problem, printable(word));
  }

  HeaderWords next_line() {
    ++header_.lines;
    const std::string_view text = input_.peek(InputStream::kMaxPeek);
    const size_t length = text.find('\n');
    if (length == text.npos) fail("the file is cut short before", "end_header");
    input_.skip(length + 1);
    return split(text.substr(0, length));
  }

  PlyHeader::Format format(std::string_view word) const {
    if (word == "ascii") return PlyHeader::Format::kAscii;
    if (word == "binary_little_endian") return PlyHeader::Format::kLittleEndian;
    if (word == "binary_big_endian") return PlyHeader::Format::kBigEndian;
    fail("unknown format", word);
  }

  PlyType type(std::string_view word) const {
    constexpr std::string_view kNames[][2] = {
        {"char", "int8"}, {"uchar", "uint8"}, {"short", "int16"},   {"ushort", "uint16"},
        {"int", "int32"}, {"uint", "uint32"}, {"float", "float32"}, {"double", "float64"}};
    for (size_t i = 0; i < std::size(kNames); ++i) {
      if (word == kNames[i][0] || word == kNames[i][1]) return static_cast<PlyType>(i);
    }
    fail("unknown type", word);
  }

  void add_element(const HeaderWords& words) {
    const std::optional<uint32_t> count = parse_number<uint32_t>(words[2]);
    if (!count) fail("a count must be from 0 to 4294967295, not", words[2]);
    if (header_.find(words[1])) fail("there is already an element", words[1]);
    if (header_.elements.size() == kMaxElements) fail("too many elements at", words[1]);
    header_.elements.push_back({std::string(words[1]), *count});
  }

  void add_property(const HeaderWords& words) {
    std::vector<PlyProperty>& properties = header_.elements.back().properties;
    if (properties.size() == kMaxProperties) fail("too many properties at", words.back());
    if (words.size() == 3) {
      properties.push_back({std::string(words[2]), type(words[1])});
    } else if (words.size() == 5 && words[1] == "list") {
      properties.push_back({std::string(words[4]), type(words[3]), true, type(words[2])});
    } else {
      fail("cannot understand the property", words.back());
    }
  }

  InputStream& input_;
  PlyHeader header_;
};

}  // namespace

const PlyElement* PlyHeader::find(std::string_view name) const {
  const auto found = std::ranges::find(elements, name, &PlyElement::name);
  return found == elements.end() ? nullptr : &*found;
}

PlyHeader read_ply_header(InputStream& input) { return HeaderReader(input).read(); }

}  // namespace ferry
