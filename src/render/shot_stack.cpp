#include "render/shot_stack.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <map>
#include <nlohmann/json.hpp>

#include "base/utf8.h"
#include "shading/shot/item_matching.h"

namespace ferry {
namespace {

// The blockers that lights had before a text changed some of them by name.
class BlockersBelow {
 public:
  BlockersBelow(const ShotText& text, const Shot& below) {
    const nlohmann::json& changes = member(text.outline(), "lights");
    if (!changes.is_object()) return;
    if (std::ranges::none_of(changes, [](const auto& one) { return one.contains("blockers"); }))
      return;
    for (const Light& light : below.lights) lists_[light.name].push_back(light.blockers);
  }

  // An empty list is plainly meant to drop them all.
  const Light* first_that_lost_some(const Shot& shot) && {
    for (const Light& light : shot.lights) {
      const auto twins = lists_.find(light.name);
      if (twins == lists_.end() || twins->second.empty()) continue;
      const auto is_lost = [&](const LightBlocker& one) {
        return std::ranges::count(light.blockers, one) == 0;
      };
      if (!light.blockers.empty() && std::ranges::any_of(twins->second.front(), is_lost))
        return &light;
      twins->second.pop_front();
    }
    return nullptr;
  }

 private:
  std::map<std::string, std::list<std::vector<LightBlocker>>> lists_;
};

}  // namespace

Shot ShotStack::lay_over(std::span<const NamedShot> scene_shots, ShotText::Laying laying,
                         const std::function<void(size_t, Shot&)>& after_each,
                         const std::function<void(const std::string&)>& warn) const {
  if (texts_.size() > 1) {
    laying.shutter = shutter_at(laying.frame);
    laying.has_moves = has_moves();
    if (!laying.has_vectors && asks_for_vectors(laying.frame)) laying.has_vectors = true;
  }
  LaidShot laid{texts_.at(0)->base_among(scene_shots, laying)};
  for (size_t place = 0; place < texts_.size(); ++place) {
    laying.is_over_a_text = place > 0;
    BlockersBelow blockers(*texts_[place], laid.shot);
    laid = texts_[place]->lay_over_shot(std::move(laid.shot), laying);
    if (const Light* light = std::move(blockers).first_that_lost_some(laid.shot)) {
      warn(fmt::format(
          R"(the shot's "blockers" take the place of those that the light "{:.200}" had; to keep )"
          "those too, copy them from what `ferry shot SCENE` prints",
          as_plain_text(light->name)));
    }
    after_each(place, laid.shot);
  }
  finish_laying(laid);
  return std::move(laid.shot);
}

bool ShotStack::is_animated() const { return std::ranges::any_of(texts_, &ShotText::is_animated); }

bool ShotStack::has_moves() const { return std::ranges::any_of(texts_, &ShotText::has_moves); }

bool ShotStack::blurs_by_hand() const {
  const auto has_shutter = [](const ShotText* text) { return text->outline().contains("shutter"); };
  return std::ranges::any_of(texts_, &ShotText::blurs_by_hand) &&
         std::ranges::none_of(texts_, has_shutter);
}

bool ShotStack::asks_for_vectors(std::optional<double> frame) const {
  return asks_for("motion", frame) || asks_for("closest_motion", frame);
}

bool ShotStack::asks_for(std::string_view layer, std::optional<double> frame) const {
  return std::ranges::any_of(texts_,
                             [&](const ShotText* text) { return text->asks_for(layer, frame); });
}

std::optional<double> ShotStack::shutter_at(std::optional<double> frame) const {
  std::optional<double> last;
  for (const ShotText* text : texts_) {
    if (const std::optional<double> own = text->shutter_at(frame)) last = own;
  }
  return last;
}

std::vector<std::string> ShotStack::source_choices() const {
  std::vector<std::string> all;
  for (const ShotText* text : texts_) {
    for (std::string& choice : text->source_choices()) {
      if (std::ranges::count(all, choice) == 0) all.push_back(std::move(choice));
    }
  }
  return all;
}

}  // namespace ferry
