#include "render/film/indirect_clamp.h"

namespace ferry {
namespace {

constexpr uint32_t kFirstOfPaths = 3;

}  // namespace

IndirectClamp::IndirectClamp(const Shot& shot) : limit_(to_float(shot.clamp)) {
  if (shot.clamp == 0) return;
  const FilmLayout film(shot);
  group_count_ = film.summed_groups();
  paths_ = film.paths();
  sums_of_paths_ = film.sums_of_paths();
  has_passes_ = shot.aovs.has_passes();
  channel_count_ = sums_of_beauty_ = 3 * group_count_ + sums_of_paths_;
  sums_of_hits_ = film.channel_count() - channel_count_;
  if (!shot.aovs.shadow_catcher) return;
  sums_of_hits_ -= FilmLayout::kSumsOfCatchers;
  channel_count_ += first_sum_of(Caught::kCount);
}

void IndirectClamp::add_light(const Contribution& light, Sum* sample) const {
  const bool is_caught = light.caught != Caught::kNo;
  Sum* sums =
      sample + (is_caught ? sums_of_beauty_ + first_sum_of(light.caught) : first_of(light.group));
  for (int i = 0; i < 3; ++i) sums[i] += to_sum(light.color[i]);
  if (paths_ && !is_caught) paths_->add_light(light, sample + kFirstOfPaths);
}

void IndirectClamp::add_sample(const Sum* sample, Sum* pixel) const {
  if (channel_count_ > sums_of_beauty_) {
    add_caught_path(sample, Caught::kInScene, pixel);
    add_caught_path(sample, Caught::kInPlate, pixel);
  }
  Sum brightest = 0;
  for (uint32_t channel = 0; channel < 3; ++channel) {
    Sum total = 0;
    for (uint32_t group = 0; group < group_count_; ++group)
      total += sample[first_of(group) + channel];
    brightest = std::max(brightest, total);
  }
  const double limit = limit_ * 0x1p40;
  if (static_cast<double>(brightest) <= limit) {
    for (uint32_t i = 0; i < sums_of_beauty_; ++i) pixel[in_pixel(i)] += sample[i];
    return;
  }
  for (uint32_t channel = 0; channel < 3; ++channel)
    add_scaled(sample, channel, limit / static_cast<double>(brightest), pixel);
}

void IndirectClamp::add_caught_path(const Sum* sample, Caught caught, Sum* pixel) const {
  const uint32_t first = sums_of_beauty_ + first_sum_of(caught);
  const auto brightest = static_cast<double>(*std::max_element(sample + first, sample + first + 3));
  const double limit = limit_ * 0x1p40;
  for (uint32_t i = first; i < first + 3; ++i) {
    pixel[in_pixel(i)] +=
        brightest <= limit ? sample[i]
                           : static_cast<Sum>(static_cast<double>(sample[i]) * (limit / brightest));
  }
}

// It is the running totals that are rounded. So the beauty does not depend on how the lights are
// grouped, and a pass that had no light still has none.
void IndirectClamp::add_scaled(const Sum* sample, uint32_t channel, double scale,
                               Sum* pixel) const {
  const auto scaled = [&](Sum sum) { return static_cast<Sum>(static_cast<double>(sum) * scale); };
  const auto add_part = [&](uint32_t index, Sum& total) {
    pixel[in_pixel(index)] += scaled(total + sample[index]) - scaled(total);
    total += sample[index];
  };
  Sum of_groups = 0;
  for (uint32_t group = 0; group < group_count_; ++group)
    add_part(first_of(group) + channel, of_groups);
  Sum of_paths = 0;
  for (uint32_t layer = 0; 3 * layer < sums_of_paths_; ++layer) {
    // Only the two passes are known to share no light.
    if (layer != 1 || !has_passes_) of_paths = 0;
    add_part(kFirstOfPaths + 3 * layer + channel, of_paths);
  }
}

}  // namespace ferry
