#include "shading/paths/path_expression.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <optional>

#include "base/error.h"

namespace ferry {
namespace {

using enum PathEvent;
using Symbols = PathExpression::Symbols;

constexpr Symbols set_of(auto... symbols) {
  return ((Symbols{1} << static_cast<int>(symbols)) | ...);
}

constexpr size_t kEndless = ~size_t{0};
constexpr Symbols kAll = ~Symbols{0};
constexpr Symbols kLights = kAll << PathExpression::kOtherLight;
static_assert(PathExpression::kFirstLabel + PathExpression::kMostLabels <= 64);

// The sky is a light and a cut-out is no event, so B and s match nothing.
constexpr std::pair<char, Symbols> kLetters[] = {
    {'.', kAll},
    {'C', set_of(PathExpression::kCamera)},
    {'R', set_of(kDiffuse, kGlossy, kMirror, kGlossyCoat, kSmoothCoat, kSheen, kHair)},
    {'T', set_of(kTranslucency, kSubsurface, kRoughGlass, kSmoothGlass)},
    {'V', set_of(kVolume)},
    {'D', set_of(kDiffuse, kTranslucency, kSubsurface)},
    {'G', set_of(kGlossy, kGlossyCoat, kSheen, kHair, kRoughGlass)},
    {'S', set_of(kMirror, kSmoothCoat, kSmoothGlass)},
    {'L', kLights},
    {'O', set_of(PathExpression::kGlow)},
    {'B', 0},
    {'s', 0}};

// What these labels name besides a group of lights.
constexpr std::pair<std::string_view, Symbols> kLabels[] = {
    {"diffuse", set_of(kDiffuse, kTranslucency)},
    {"sss", set_of(kSubsurface)},
    {"specular", set_of(kGlossy, kMirror)},
    {"coat", set_of(kGlossyCoat, kSmoothCoat)},
    {"sheen", set_of(kSheen)},
    {"hair", set_of(kHair)},
    {"transmission", set_of(kRoughGlass, kSmoothGlass)},
    {"default", set_of(PathExpression::kGlow)}};

std::optional<Symbols> look_up(const auto& table, auto key) {
  for (const auto& [name, symbols] : table) {
    if (name == key) return symbols;
  }
  return std::nullopt;
}

// RenderMan and Karma put words such as `shadow;` before an expression.
void refuse_prefix(std::string_view text) {
  const size_t end = text.find_first_of(";'");
  if (end == std::string_view::npos || text[end] != ';') return;
  throw BadInput(
      "the prefix \"{:.40};\" is not supported, nor is any other; for shadows, make an object a "
      "\"shadow_catcher\"",
      text.substr(0, end));
}

}  // namespace

class PathExpression::Parser {
 public:
  // A part of the expression.
  struct Part {
    Places first = 0;
    Places last = 0;
    bool may_be_empty = true;
  };

  Parser(std::string_view text, std::vector<std::string>& labels, std::vector<Place>& places,
         Bar bar)
      : text_(text), labels_(labels), places_(places), bar_(bar) {}

  Part whole() {
    const Part part = group();
    if (!is_at_end()) fail("a ) closes nothing");
    return part;
  }

 private:
  [[noreturn]] void fail(std::string_view what) const {
    throw BadInput("at character {}, {}", next_ + 1, what);
  }

  bool is_at_end() {
    next_ = std::min(text_.find_first_not_of(" \t\r\n", next_), text_.size());
    return next_ == text_.size();
  }
  bool is_at(char letter) { return !is_at_end() && text_[next_] == letter; }
  bool take(char letter) {
    if (!is_at(letter)) return false;
    ++next_;
    return true;
  }
  void expect(char letter) {
    if (!take(letter)) fail(fmt::format("a {} is missing", letter));
  }

  void link(Places from, Places to) {
    for (; from != 0; from &= from - 1) places_[std::countr_zero(from)].next |= to;
  }
  Part joined(Part a, Part b) {
    link(a.last, b.first);
    return {a.first | (a.may_be_empty ? b.first : 0), b.last | (b.may_be_empty ? a.last : 0),
            a.may_be_empty && b.may_be_empty};
  }

  Part group() { return alternatives(Bar::kLoose, &Parser::sequence); }
  Part item() { return alternatives(Bar::kTight, &Parser::repetition); }

  Part alternatives(Bar level, Part (Parser::*read_one)()) {
    Part all = (this->*read_one)();
    while (bar_ == level && take('|')) {
      const Part one = (this->*read_one)();
      all = {all.first | one.first, all.last | one.last, all.may_be_empty || one.may_be_empty};
    }
    return all;
  }

  Part sequence() {
    Part all = item();
    while (!is_at_end() && !is_at('|') && !is_at(')')) all = joined(all, item());
    return all;
  }

  // Each copy needs places of its own, so its text is read again.
  Part repetition() {
    const size_t start = next_;
    Part copy = atom();
    const auto [least, most] = counts();
    const size_t end = next_;
    const size_t copies = most == kEndless ? std::max<size_t>(least, 1) : most;
    Part all;
    for (size_t i = 0; i < copies; ++i) {
      if (i > 0) {
        next_ = start;
        copy = atom();
      }
      if (i >= least) copy.may_be_empty = true;
      all = joined(all, copy);
    }
    if (most == kEndless) link(copy.last, copy.first);
    next_ = end;
    return all;
  }

  std::pair<size_t, size_t> counts() {
    if (take('*')) return {0, kEndless};
    if (take('+')) return {1, kEndless};
    if (take('?')) return {0, 1};
    if (!take('{')) return {1, 1};
    const size_t least = number();
    size_t most = least;
    if (take(',')) most = is_at('}') ? kEndless : number();
    if (most < least) fail("the second count is less than the first");
    expect('}');
    return {least, most};
  }

  size_t number() {
    if (is_at_end()) fail("a count is missing");
    uint32_t value = 0;
    const auto [end, error] = std::from_chars(&text_[next_], text_.data() + text_.size(), value);
    if (error != std::errc{}) fail("a count is missing, or far too large");
    next_ = end - text_.data();
    return value;
  }

  Part atom() {
    if (take('(')) {
      const Part part = group();
      expect(')');
      return part;
    }
    if (places_.size() == kMostPlaces)
      throw BadInput("it has more than {} events, with its counts written out", kMostPlaces);
    const Places own = Places{1} << places_.size();
    places_.push_back({event()});
    return {own, own, false};
  }

  Symbols event() {
    if (take('[')) return any_of();
    if (take('<')) return all_of();
    if (take('\'')) return label();
    const std::optional<Symbols> named =
        is_at_end() ? std::nullopt : look_up(kLetters, text_[next_]);
    if (!named) fail("an event is missing: one of C R T V D G S s L O B . [ < or a 'label'");
    ++next_;
    return *named;
  }

  Symbols any_of() {
    const bool is_negated = take('^');
    Symbols symbols = event();
    while (!is_at_end() && !is_at(']')) symbols |= event();
    expect(']');
    return is_negated ? ~symbols : symbols;
  }

  Symbols all_of() {
    group_.reset();
    const Symbols type = event();
    Symbols symbols = type;
    while (!is_at_end() && !is_at('>')) symbols &= event();
    if (group_ && (type & kLights) == 0) {
      fail(fmt::format("'{:.48}' is no label of a lobe, and only an L is in a light group",
                       *group_));
    }
    expect('>');
    return symbols;
  }

  Symbols label() {
    const size_t end = text_.find('\'', next_);
    if (end == std::string_view::npos) fail("a label has no closing '");
    const std::string_view name = text_.substr(next_, end - next_);
    next_ = end + 1;
    const size_t index = std::ranges::find(labels_, name) - labels_.begin();
    if (index == kMostLabels)
      throw BadInput("the expressions have more than {} labels together", kMostLabels);
    if (index == labels_.size()) labels_.emplace_back(name);
    const std::optional<Symbols> lobes = look_up(kLabels, name);
    if (!lobes) group_ = name;
    return set_of(kFirstLabel + index) | lobes.value_or(0);
  }

  std::string_view text_;
  size_t next_ = 0;
  std::optional<std::string_view> group_;  // The last label that can only be a group's.
  std::vector<std::string>& labels_;
  std::vector<Place>& places_;
  Bar bar_;
};

PathExpression::PathExpression(std::string_view text, std::vector<std::string>& labels) {
  if (text.size() > kLongest) throw BadInput("it is longer than {} characters", kLongest);
  refuse_prefix(text);
  try {
    read(text, labels, Bar::kTight);
  } catch (const BadInput&) {
    // Such as CDL|CGL, which stored shots have, and of which OSL's rule makes no sense.
    read(text, labels, Bar::kLoose);
  }
}

void PathExpression::read(std::string_view text, std::vector<std::string>& labels, Bar bar) {
  places_.clear();
  const Parser::Part whole = Parser(text, labels, places_, bar).whole();
  for (size_t place = 0; bar == Bar::kTight && place < places_.size(); ++place) {
    if (places_[place].symbols == set_of(kCamera) && (whole.first >> place & 1) == 0)
      throw BadInput("it has a C after another event");
  }
  if (matching(whole.first, kCamera) != whole.first)
    throw BadInput("it must start at the camera, with C");
  start_ = after(whole.first, kCamera);
  last_ = whole.last;
  const auto is_a_source = [&](int place) {
    const Symbols symbols = places_[place].symbols;
    return symbols == 0 || symbols >> kGlow != 0;
  };
  for (Places rest = last_; rest != 0; rest &= rest - 1) {
    if (is_a_source(std::countr_zero(rest))) return;
  }
  throw BadInput("it must end at a source of light, as L, O and .* do");
}

PathExpression::Places PathExpression::matching(Places expected, int symbol) const {
  Places found = 0;
  for (; expected != 0; expected &= expected - 1) {
    const int place = std::countr_zero(expected);
    found |= (places_[place].symbols >> symbol & 1) << place;
  }
  return found;
}

PathExpression::Places PathExpression::after(Places expected, int symbol) const {
  Places next = 0;
  for (Places found = matching(expected, symbol); found != 0; found &= found - 1)
    next |= places_[std::countr_zero(found)].next;
  return next;
}

}  // namespace ferry
