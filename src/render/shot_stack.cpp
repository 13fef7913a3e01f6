#include "render/shot_stack.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace ferry {

Shot ShotStack::lay_over(std::span<const NamedShot> scene_shots, ShotText::Laying laying,
                         const std::function<void(size_t, Shot&)>& after_each) const {
  if (texts_.size() > 1) {
    laying.shutter = shutter_at(laying.frame);
    laying.has_moves = has_moves();
    if (!laying.has_vectors && asks_for_vectors(laying.frame)) laying.has_vectors = true;
  }
  LaidShot laid{texts_.at(0)->base_among(scene_shots, laying)};
  for (size_t place = 0; place < texts_.size(); ++place) {
    laying.is_over_a_text = place > 0;
    laid = texts_[place]->lay_over_shot(std::move(laid.shot), laying);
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
  return std::ranges::any_of(texts_,
                             [&](const ShotText* text) { return text->asks_for_vectors(frame); });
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
