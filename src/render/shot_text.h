#pragma once

#include <memory>
#include <span>

#include "scene/scene_index.h"
#include "shading/shot/printed_shot.h"

// The one way in which a shot is laid over a scene: for the commands, `ferry live` and the API
// alike. See journal/one-way-to-lay-a-shot.md.
namespace ferry {

// Throws BadInput, which lists the shots that there are.
Shot named_shot(std::span<const NamedShot> scene_shots, const std::string& name);

struct LaidShot {
  Shot shot;                         // It has passed `check_shot`.
  std::vector<LightInFile> origins;  // One for each light, if they were wanted.
  double frame = kBeforeAnyKey;      // At which the file's keys were taken.
  UpAxis up_axis = UpAxis::kY;
};

// Takes out of the shot all that serves only to lay a text over it.
void finish_laying(LaidShot& laid);

// The keys that every version of Ferry has written in every shot. A text that has them all is taken
// to be one that Ferry wrote.
inline constexpr std::string_view kKeysOfAWholeShot[] = {
    "resolution",  "spp",         "bounces",        "seed",     "clamp",
    "regularize",  "crop",        "overscan",       "aovs",     "transparent_sky",
    "half_floats", "color_space", "convert_colors", "filter",   "camera",
    "lights",      "groups",      "objects",        "materials"};

class ShotText {
 public:
  struct Laying {
    std::optional<std::string> base;  // The scene's shot, if not its first or the file's `base`.
    std::optional<double> frame;      // A still is at the first keys.
    // It is told why the scene cannot move as the file asks, and throws unless that is allowed. If
    // there is none, the shot is refused.
    std::function<void(const std::string& place, const std::string& why)> on_lost_motion;
    bool is_baked = true;  // If not, the source has been read as this shot asks.
    bool wants_origins = false;
    std::optional<bool> has_vectors;  // This and the next two are as in ShotExtras.
    std::optional<double> shutter;
    bool is_over_a_text = false;
    bool has_moves = false;  // Whether another text that is laid with this one has any.
  };

  // `source` is for messages. Throws BadInput if the text is not JSON.
  ShotText(std::string text, std::string source);

  // Makes a job's shot. The images still go by the names that the file gives them. Throws BadInput.
  LaidShot lay_over(std::span<const NamedShot> scene_shots, const Laying& laying) const;
  // Returns the scene's shot that it is to be laid over. Throws BadInput.
  Shot base_among(std::span<const NamedShot> scene_shots, const Laying& laying) const;
  // The whole of laying one shot over another, whatever the file's `base` says. Another text may be
  // laid over the result, and `finish_laying` makes a job's shot of the last. Throws BadInput.
  LaidShot lay_over_shot(Shot below, const Laying& laying) const;

  // These tell what must be known before there is a scene. None of them checks the file.

  // Its values, with an empty list for that of its lights.
  const nlohmann::json& outline() const { return *outline_; }
  // Whether it leaves nothing to a scene, as the text of a job's shot does.
  bool is_complete() const;
  bool has_any_keys() const;
  // Whether it has keys for anything that is seen, and not just for the noise or the film.
  bool is_animated() const;
  // Whether keys move its camera or a light.
  bool has_moves() const;
  // Whether it blurs by a `motion` that it states, with no shutter of its own or of a source's.
  bool blurs_by_hand() const;
  bool asks_for(std::string_view layer, std::optional<double> frame) const;
  // Its own `shutter`, if it has one that is in range.
  std::optional<double> shutter_at(std::optional<double> frame) const;
  std::vector<std::string> source_choices() const;

 private:
  bool has_every_key() const;
  // Whether it began as a print or as a job's shot, of any version.
  bool was_written_by_ferry() const;
  std::optional<UpAxis> own_up_axis() const;
  void check_choices(const Shot& scenes) const;
  // Why the scene cannot move as the shot needs, or nothing.
  std::string lack_of_motion(const Laying& laying, const Shot& scenes, const Shot& shot) const;
  void check_shutter(const Laying& laying, const Shot& scenes, Shot& shot) const;

  std::string text_;
  std::string source_;
  bool has_keyed_light_ = false;
  bool has_moving_light_ = false;
  bool lists_a_motion_ = false;
  std::shared_ptr<const nlohmann::json> outline_;
};

}  // namespace ferry
