#include "import/gltf/animation.h"

#include <algorithm>
#include <numeric>
#include <regex>

#include "base/math/elementary.h"
#include "import/gltf/accessor.h"
#include "import/gltf/extensions.h"

namespace ferry::gltf {
namespace {

using Value = std::vector<double>;

constexpr uint32_t kMaxMorphTargets = 1 << 16;

Value weighted_sum(std::initializer_list<std::pair<const Value&, double>> terms) {
  Value sum(terms.begin()->first.size());
  for (const auto& [value, weight] : terms) {
    for (size_t i = 0; i < sum.size(); ++i) sum[i] += value[i] * weight;
  }
  return sum;
}

double greatest_of(const Value& value) { return std::ranges::max(value); }

// The most that a scale makes of a unit of area.
double area_under(const Value& scale) {
  return max_component(abs(Vec3d{scale[0] * scale[1], scale[1] * scale[2], scale[2] * scale[0]}));
}

// By the shorter way round. The result need not be of unit length.
Value spherical_mix(const Value& a, const Value& b, double t) {
  const double cosine = std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
  const double sign = cosine < 0 ? -1 : 1;
  const double angle = elementary::acos(std::abs(cosine));
  if (angle < 1e-4) return weighted_sum({{a, 1 - t}, {b, sign * t}});
  return weighted_sum(
      {{a, elementary::sin((1 - t) * angle)}, {b, sign * elementary::sin(t * angle)}});
}

// The `property` is a node's, or else is empty.
Accessor outputs_for(const Document& document, const Json& reference, std::string_view property) {
  if (property.empty()) return {document, reference, {"SCALAR", "VEC2", "VEC3", "VEC4"}};
  if (property == "rotation") return {document, reference, {"VEC4"}};
  return {
      document, reference, {property == "translation" || property == "scale" ? "VEC3" : "SCALAR"}};
}

// Reads only the keys around the time that it is asked for.
class Sampler {
 public:
  Sampler(const Document& document, const Json& json, std::string_view property)
      : interpolation_(json["interpolation"].text_or("LINEAR")),
        is_rotation_(property == "rotation"),
        times_(document, json["input"], {"SCALAR"}),
        values_(outputs_for(document, json["output"], property)) {
    if (!is_cubic() && interpolation_ != "LINEAR" && interpolation_ != "STEP") {
      json["interpolation"].fail("must be LINEAR, STEP or CUBICSPLINE");
    }
    const uint64_t slots = uint64_t{times_.count()} * (is_cubic() ? 3 : 1);
    elements_ = property == "weights" && slots > 0 ? values_.count() / slots : 1;
    if (slots == 0 || elements_ == 0 || elements_ > kMaxMorphTargets ||
        elements_ * slots != values_.count()) {
      json.fail("has {} values for {} times", values_.count(), times_.count());
    }
  }

  bool jumps_within(double from, double to) const {
    if (interpolation_ != "STEP" || !(to > from)) return false;
    const Value first = at(from);
    for (uint32_t key = 0; key < times_.count() && time_of(key) <= to_float(to); ++key) {
      if (time_of(key) > from && value_of(key) != first) return true;
    }
    return false;
  }

  bool is_ever_true() const {
    for (uint32_t key = 0; key < times_.count(); ++key) {
      if (value_of(key).front() != 0) return true;
    }
    return false;
  }

  Animation::Peak peak(double (*measure)(const Value&), double frames_per_second) const {
    Animation::Peak peak{0, time_of(0) * frames_per_second, HUGE_VAL};
    for (uint32_t key = 0; key < times_.count(); ++key) {
      const double own = measure(value_of(key));
      if (own > peak.value) peak = {own, time_of(key) * frames_per_second, peak.least};
      peak.least = min(peak.least, own);
    }
    return peak;
  }

  // Before the first key and after the last, it holds still.
  Value at(double seconds) const {
    uint32_t key = 0;  // The last that is not later, if there is one.
    for (uint32_t step = std::bit_floor(times_.count()); step > 0; step /= 2) {
      if (step < times_.count() - key && time_of(key + step) <= seconds) key += step;
    }
    const Value from = value_of(key);
    if (seconds <= time_of(key) || key + 1 == times_.count() || interpolation_ == "STEP")
      return from;
    const Value to = value_of(key + 1);
    const double span = time_of(key + 1) - time_of(key);
    const double t = span > 0 ? min((seconds - time_of(key)) / span, 1.0) : 0;
    const double s = 1 - t;
    if (is_cubic()) {
      const Value leaving = slot(3 * key + 2);
      const Value arriving = slot(3 * key + 3);
      const Value change = weighted_sum({{to, 1}, {from, -1}});
      return weighted_sum({{from, 1},
                           {change, t * t * (3 - 2 * t)},
                           {leaving, span * t * s * s},
                           {arriving, -span * t * t * s}});
    }
    // What holds still must keep its bits, or it would be baked and sent again.
    if (from == to) return from;
    return is_rotation_ ? spherical_mix(from, to, t) : weighted_sum({{from, s}, {to, t}});
  }

 private:
  bool is_cubic() const { return interpolation_ == "CUBICSPLINE"; }
  double time_of(uint32_t key) const { return times_.floats({&key, 1})[0]; }
  // A cubic key has three slots: the tangent before it, its value, and the tangent after it.
  Value value_of(uint32_t key) const { return slot(is_cubic() ? 3 * key + 1 : key); }
  Value slot(uint32_t index) const {
    const std::vector<float> floats = values_.floats(consecutive_ids(index * elements_, elements_));
    return {floats.begin(), floats.end()};
  }

  std::string interpolation_;
  bool is_rotation_;
  Accessor times_;
  Accessor values_;
  uint32_t elements_ = 1;  // Of `values_`, in each slot.
};

std::vector<Json> chosen_animations(const Json& all, const std::string& name) {
  if (name.empty()) return all.elements();
  std::string names;
  for (const Json& animation : all.elements()) {
    const std::string own = animation.name_or("");
    if (own == name) return {animation};
    names += fmt::format("{}\"{}\"", names.empty() ? "" : ", ", own);
  }
  all.fail("none is named \"{}\"; the file has [{:.500}]", name, names);
}

std::string pointer_to(size_t node, std::string_view property) {
  return fmt::format("/nodes/{}/{}", node, property);
}

struct Target {
  std::string pointer;
  std::string property;  // Of a node. It is empty for anything else.
};

// Gives nothing for a channel that Ferry does not play, and reports it if that could be seen.
std::optional<Target> animation_target_of(const Document& document, const Json& json,
                                          Warnings& warnings) {
  static const std::regex kOfNode(fmt::format(
      R"(/nodes/(0|[1-9]\d{{0,8}})/(translation|rotation|scale|weights|{}))", Animation::kVisible));
  static const std::regex kOfLook(
      R"(/(materials|cameras|extensions/KHR_lights_punctual/lights)/\d+/.+)");
  static const std::regex kOfExtension(".*/extensions/([^/]+)/.*");
  constexpr size_t kLongestPointer = 500;

  report_unread_extensions(document, json, Unsupported::kMotion, warnings);
  const Json given = json.extension("KHR_animation_pointer")["pointer"];
  if (!given && !json["node"]) return std::nullopt;
  const std::string pointer =
      given ? given.text()
            : pointer_to(json["node"].index_into(document["nodes"]), json["path"].text());
  if (pointer.size() > kLongestPointer) json.fail("its path is too long to name a property");
  std::smatch parts;
  if (pointer.find("/extras/") != std::string::npos ||
      (std::regex_match(pointer, parts, kOfExtension) && is_harmless(parts.str(1)))) {
    return std::nullopt;
  }
  if (std::regex_match(pointer, kOfLook) && document.has_place_for(pointer))
    return Target{pointer, ""};
  if (std::regex_match(pointer, parts, kOfNode)) {
    const Json node = document["nodes"].at(std::stoul(parts.str(1)));
    const bool moves = parts.str(2) != "weights" && parts.str(2) != Animation::kVisible;
    if (node && !(moves && node["matrix"])) return Target{pointer, parts.str(2)};
  }
  warnings.unsupported(Unsupported::kMotion, json.place(),
                       fmt::format("{} cannot be animated, and holds still", pointer));
  return std::nullopt;
}

}  // namespace

Animation::Animation(const Document& document, const ImportOptions& options, Warnings& warnings) {
  const std::vector<Json> animations = chosen_animations(document["animations"], options.animation);
  if (!options.frame) {
    if (animations.empty()) return;
    warnings.warn(animations[0].place(), "animation plays only with --frames or --time");
    return;
  }
  // Keys' times are floats, so a frame that was meant to fall on one does so only if rounded too.
  const double seconds = to_float(*options.frame / options.frames_per_second);
  const double exposure = options.shutter.value_or(0) / options.frames_per_second;
  const auto is_taken = [&](const Json& channel) {
    Warnings unheard;
    const std::optional<Target> target = animation_target_of(document, channel["target"], unheard);
    return target && values_.contains(target->pointer);
  };
  for (const Json& animation : animations) {
    if (!values_.empty() && std::ranges::any_of(animation["channels"].elements(), is_taken)) {
      warnings.warn(
          animation.place(),
          "an animation that moves what an earlier one does is left out; --animation chooses one");
      continue;
    }
    Values own;
    for (const Json& channel : animation["channels"].elements()) {
      const std::optional<Target> target =
          animation_target_of(document, channel["target"], warnings);
      if (!target) continue;
      const Sampler sampler(document, channel["sampler"].element_of(animation["samplers"]),
                            target->property);
      const Value& value = own[target->pointer] = sampler.at(seconds);
      if (target->pointer.starts_with("/cameras/") && value != sampler.at(seconds + exposure))
        lens_changes_.emplace(target->pointer, channel.place());
      const bool is_scale = target->property == "scale";
      if (target->pointer.starts_with("/materials/") || is_scale || target->property == kVisible) {
        peaks_.emplace(target->pointer, sampler.peak(is_scale ? area_under : greatest_of,
                                                     options.frames_per_second));
      }
      if (target->property == kVisible && sampler.is_ever_true())
        ever_true_.insert(target->pointer);
      if (target->pointer.starts_with("/nodes/") && !target->pointer.ends_with(kVisible) &&
          sampler.jumps_within(seconds, seconds + exposure)) {
        warnings.unsupported(Unsupported::kMotion, channel.place(),
                             "a step that is taken while the shutter is open leaves a streak");
      }
    }
    values_.merge(own);
  }
}

const std::vector<double>* Animation::value(size_t node, std::string_view property) const {
  if (values_.empty()) return nullptr;
  const auto found = values_.find(pointer_to(node, property));
  return found == values_.end() ? nullptr : &found->second;
}

Animation::Values Animation::looks() const {
  // Their pointers all sort before those of nodes.
  return {values_.begin(), values_.lower_bound("/nodes/")};
}

bool Animation::ever_shows(size_t node) const {
  return ever_true_.contains(pointer_to(node, kVisible));
}

std::optional<Animation::Peak> Animation::peak(const std::string& pointer) const {
  const auto found = peaks_.find(pointer);
  return found == peaks_.end() ? std::nullopt : std::optional(found->second);
}

bool Animation::shrinks(size_t node) const {
  const std::optional<Peak> area = peak(pointer_to(node, "scale"));
  return area && area->value > 2 * area->least;
}

bool Animation::changes_material(size_t material) const {
  const std::string start = fmt::format("/materials/{}/", material);
  const auto found = peaks_.lower_bound(start);
  return found != peaks_.end() && found->first.starts_with(start);
}

std::optional<std::string> Animation::lens_change(size_t camera) const {
  const std::string start = fmt::format("/cameras/{}/", camera);
  const auto found = lens_changes_.lower_bound(start);
  if (found == lens_changes_.end() || !found->first.starts_with(start)) return std::nullopt;
  return found->second;
}

bool Animation::hides_nodes() const {
  return std::ranges::any_of(values_,
                             [](const auto& one) { return one.first.ends_with(kVisible); });
}

}  // namespace ferry::gltf
