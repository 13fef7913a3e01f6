#include "import/pbrt/statement.h"

#include "import/parse_number.h"

namespace ferry::pbrt {
namespace {

using Kind = Lexer::Kind;

constexpr size_t kMaxParameters = 128;
constexpr size_t kMaxNumbers = 4096;
constexpr size_t kMaxGridValues = 1 << 24;
constexpr size_t kMaxStrings = 16;

Parameter read_declaration(Lexer& lexer) {
  constexpr std::string_view kTypes[] = {"integer",  "float", "point2",    "vector2", "point3",
                                         "vector3",  "point", "vector",    "normal",  "normal3",
                                         "spectrum", "rgb",   "blackbody", "color",   "string",
                                         "texture",  "bool"};
  constexpr std::string_view kSpace = " \t";
  std::string_view rest = lexer.text();
  const auto next_word = [&] {
    rest.remove_prefix(min(rest.size(), rest.find_first_not_of(kSpace)));
    const std::string_view word = rest.substr(0, rest.find_first_of(kSpace));
    rest.remove_prefix(word.size());
    return std::string(word);
  };
  Parameter parameter{next_word(), next_word(), lexer.place()};
  if (parameter.name.empty() || std::ranges::find(kTypes, parameter.type) == std::end(kTypes)) {
    lexer.expected("a parameter's type and name");
  }
  lexer.advance();
  return parameter;
}

// Calls `take` at each value, of one or of a list in brackets.
template <typename Take>
void for_each_value(Lexer& lexer, const Take& take) {
  if (lexer.kind() != Kind::kOpen) return take();
  lexer.advance();
  while (lexer.kind() != Kind::kClose) take();
  lexer.advance();
}

void read_values(Lexer& lexer, Parameter& parameter, size_t most_numbers) {
  const auto keep = [&](auto& values, auto value, size_t limit) {
    if (values.size() < limit) return values.push_back(std::move(value));
    parameter.too_long = true;
  };
  for_each_value(lexer, [&] {
    const bool is_text = parameter.type == "string" || parameter.type == "texture" ||
                         (parameter.type == "spectrum" && lexer.kind() == Kind::kString);
    if (parameter.type == "bool") {
      if (lexer.text() != "true" && lexer.text() != "false") lexer.expected("true or false");
      keep(parameter.strings, std::string(lexer.text()), kMaxStrings);
      lexer.advance();
    } else if (is_text) {
      keep(parameter.strings, lexer.take_string(), kMaxStrings);
    } else {
      keep(parameter.numbers, lexer.take_number(), most_numbers);
    }
  });
}

// As exporters print them.
bool is_nan_or_infinity(std::string_view word) {
  float value = 0;
  const char* const end = word.data() + word.size();
  return std::from_chars(word.data(), end, value).ptr == end && !std::isfinite(value);
}

// Reads values of type Number, and groups them into the array's records.
template <typename Number, typename Record>
void read_records(Lexer& lexer, const Parameter& parameter, SpillArray<Record>& records,
                  ShapeArrays& arrays) {
  constexpr bool kIsIndex = std::is_integral_v<Number>;
  if (!records.empty()) parameter.place.fail("\"{}\" is given twice", parameter.name);
  std::array<Number, sizeof(Record) / sizeof(Number)> group{};
  size_t filled = 0;
  for_each_value(lexer, [&] {
    std::optional<Number> value = parse_number<Number>(lexer.text());
    if constexpr (!kIsIndex) {
      if (!value && parameter.name == "N" && is_nan_or_infinity(lexer.text())) value = NAN;
    }
    if (!value || lexer.kind() != Kind::kWord) {
      lexer.expected(kIsIndex ? "a vertex index" : "a finite number");
    }
    if constexpr (kIsIndex) {
      if (*value > arrays.highest_index) {
        arrays.highest_index = *value;
        arrays.highest_index_place = lexer.place();
      }
    }
    lexer.advance();
    group[filled++] = *value;
    if (filled < group.size()) return;
    if (records.size() == INT32_MAX) parameter.place.fail("\"{}\" is too long", parameter.name);
    records.push_back(std::bit_cast<Record>(group));
    filled = 0;
  });
  if (filled != 0) {
    parameter.place.fail("the number of values of \"{}\" must be a multiple of {}", parameter.name,
                         group.size());
  }
}

bool read_array(Lexer& lexer, const Parameter& parameter, std::string_view shape,
                ShapeArrays& arrays) {
  if (parameter.name == "P") {
    read_records<float>(lexer, parameter, arrays.mesh.positions, arrays);
  } else if (parameter.name == "N") {
    read_records<float>(lexer, parameter, arrays.mesh.normals, arrays);
  } else if (parameter.name == "uv" || parameter.name == "st") {
    read_records<float>(lexer, parameter, arrays.mesh.uvs, arrays);
  } else if (parameter.name == "indices" && shape == "bilinearmesh") {
    read_records<uint32_t>(lexer, parameter, arrays.quads, arrays);
  } else if (parameter.name == "indices") {
    read_records<uint32_t>(lexer, parameter, arrays.mesh.triangles, arrays);
  } else {
    return false;
  }
  return true;
}

}  // namespace

std::filesystem::path Context::resolve(const std::string& name, const Place& place) const {
  const std::filesystem::path beside_main = folder / name;
  if (file_or_set_exists(beside_main)) return beside_main;
  const std::filesystem::path beside_user = std::filesystem::path(*place.file).parent_path() / name;
  return file_or_set_exists(beside_user) ? beside_user : beside_main;
}

std::optional<std::filesystem::path> Context::find_image(const std::string& name,
                                                         const Place& place) const {
  std::filesystem::path path = resolve(name, place);
  if (file_or_set_exists(path)) return path;
  unsupported(Unsupported::kMissingFiles, place,
              fmt::format("{} {}, so a constant takes its place", path.string(),
                          names_udim_set(path) ? "has no file with a tile's number, such as 1001"
                                               : "is missing"));
  return std::nullopt;
}

void Context::warn(const Place& place, const std::string& text) const {
  warnings.warn(place.text(), text);
}

void Context::unsupported(Unsupported kind, const Place& place, const std::string& text) const {
  warnings.unsupported(kind, place.text(), text);
}

void Context::count_entry(const Place& place, uint64_t bytes) const {
  constexpr uint64_t kLinksAndKey = 80;
  sink.count_table(kLinksAndKey + bytes, place.text());
}

Statement::Statement(std::string directive, std::string type, Place place, Lexer& lexer,
                     ShapeArrays* arrays)
    : directive_(std::move(directive)), type_(std::move(type)), place_(std::move(place)) {
  while (lexer.kind() == Kind::kString) {
    Parameter parameter = read_declaration(lexer);
    if (arrays && read_array(lexer, parameter, type_, *arrays)) continue;
    if (parameters_.size() == kMaxParameters) parameter.place.fail("too many parameters");
    read_values(lexer, parameter, directive_ == "MakeNamedMedium" ? kMaxGridValues : kMaxNumbers);
    parameters_.push_back(std::move(parameter));
  }
}

uint64_t Statement::memory() const {
  uint64_t bytes = sizeof(*this) + parameters_.capacity() * sizeof(Parameter);
  for (const Parameter& parameter : parameters_) {
    if (!parameter.numbers.empty()) bytes += (parameter.numbers.capacity() + 4) * sizeof(double);
    for (const std::string& text : parameter.strings)
      bytes += sizeof(std::string) + text.capacity();
  }
  return bytes;
}

void Statement::set_color_space(const WideSpace* space) {
  for (Parameter& parameter : parameters_) parameter.space = space;
}

void Statement::inherit(const Statement& defaults) {
  for (const Parameter& parameter : defaults.parameters_) {
    if (std::ranges::find(parameters_, parameter.name, &Parameter::name) == parameters_.end()) {
      if (parameters_.size() == kMaxParameters) place_.fail("too many parameters");
      parameters_.emplace_back(parameter).used = true;
    }
  }
}

bool Statement::has_parameter(std::string_view name) const {
  return std::ranges::find(parameters_, name, &Parameter::name) != parameters_.end();
}

const Parameter* Statement::find(std::string_view name) {
  const auto found = std::ranges::find(parameters_, name, &Parameter::name);
  if (found == parameters_.end()) return nullptr;
  if (found->too_long) found->place.fail("\"{}\" has too many values", name);
  found->used = true;
  return &*found;
}

void Statement::accept(std::initializer_list<std::string_view> names) {
  for (Parameter& parameter : parameters_) {
    parameter.used |= std::ranges::find(names, parameter.name) != names.end();
  }
}

std::span<const double> Statement::numbers(std::string_view name, size_t count) {
  const Parameter* parameter = find(name);
  if (!parameter) return {};
  if (parameter->numbers.size() != count) {
    parameter->place.fail("\"{}\" needs {} number{}", name, count, count == 1 ? "" : "s");
  }
  return parameter->numbers;
}

double Statement::number(std::string_view name, double fallback) {
  const std::span<const double> values = numbers(name, 1);
  return values.empty() ? fallback : values[0];
}

uint32_t Statement::integer(std::string_view name, uint32_t fallback, uint32_t lowest,
                            uint32_t highest) {
  const double value = number(name, fallback);
  if (value < lowest || value > highest || value != std::floor(value)) {
    find(name)->place.fail("\"{}\" is {}; it must be a whole number from {} to {}", name, value,
                           lowest, highest);
  }
  return static_cast<uint32_t>(value);
}

Vec3d Statement::point(std::string_view name, Vec3d fallback) {
  const std::span<const double> values = numbers(name, 3);
  return values.empty() ? fallback : Vec3d{values[0], values[1], values[2]};
}

std::string Statement::string(std::string_view name, std::string_view fallback) {
  const Parameter* parameter = find(name);
  if (!parameter) return std::string(fallback);
  if (parameter->strings.size() != 1) parameter->place.fail("\"{}\" needs one string", name);
  return parameter->strings[0];
}

bool Statement::flag(std::string_view name, bool fallback) {
  const Parameter* parameter = find(name);
  if (!parameter) return fallback;
  if (parameter->type != "bool" || parameter->strings.size() != 1) {
    parameter->place.fail("\"{}\" needs one bool", name);
  }
  return parameter->strings[0] == "true";
}

std::string Statement::title() const {
  return fmt::format("{} \"{}\"", directive_, printable(type_));
}

void Statement::warn(const Context& context, std::string_view text) const {
  context.warn(place_, title().append(text));
}

void Statement::unsupported(const Context& context, Unsupported kind, std::string_view text) const {
  context.unsupported(kind, place_, title().append(text));
}

void Statement::report_unused(const Context& context, std::optional<Unsupported> kind) const {
  for (const Parameter& parameter : parameters_) {
    if (parameter.used) continue;
    const std::string text = fmt::format(": \"{}\" is ignored", printable(parameter.name));
    if (kind) {
      unsupported(context, *kind, text);
    } else {
      warn(context, text);
    }
  }
}

}  // namespace ferry::pbrt
