#pragma once

#include "render/shot_text.h"

namespace ferry {

// Several texts that are laid one over another, so that render layers can share one lighting. They
// have one shutter, which is the last that any of them gives. It refers to the texts.
class ShotStack {
 public:
  explicit ShotStack(std::vector<const ShotText*> texts) : texts_(std::move(texts)) {}

  const std::vector<const ShotText*>& texts() const { return texts_; }

  // Makes a job's shot. It calls `after_each` with the place of each text, once that is laid, and
  // `warn` if a text drops something that it does not name. Throws BadInput.
  Shot lay_over(std::span<const NamedShot> scene_shots, ShotText::Laying laying,
                const std::function<void(size_t place, Shot&)>& after_each,
                const std::function<void(const std::string&)>& warn) const;

  // These are as in ShotText.
  bool is_animated() const;
  bool has_moves() const;
  bool blurs_by_hand() const;
  bool asks_for(std::string_view layer, std::optional<double> frame) const;
  std::optional<double> shutter_at(std::optional<double> frame) const;
  std::vector<std::string> source_choices() const;

  bool asks_for_vectors(std::optional<double> frame) const;

 private:
  std::vector<const ShotText*> texts_;
};

}  // namespace ferry
