#pragma once

#include <set>

#include "live/preview/previewer.h"

namespace ferry {

// The others keep their shapes, and so their shadows.
void darken_all_but_light(size_t index, Shot& shot);
void darken_all_but_emitter(const std::string& object, Shot& shot);

// What the page shows: a picture of the frame and, while there is a region, one of that on top. A
// picture is replaced only by a whole one, and never by one of an older edit.
class Screen {
 public:
  struct Layer {
    std::shared_ptr<const Picture> picture;
    uint64_t edit = 0;     // The newest that the picture shows, perhaps in another mix.
    uint64_t content = 0;  // The hash of that edit's shot and region, without its mix.
    std::string view;      // Its camera and size.
    uint64_t serial = 0;   // Changes whenever the developed pixels do.
  };

  // Takes note of a new edit, and fills in what the previewer must know of the screen. If only the
  // mix has changed, the screen shows the edit at once. A solo becomes part of an edit that has no
  // layers for its groups.
  void prepare(Edit& edit);
  // False if the picture is not wanted.
  bool show(const Edit& edit, Picture picture, bool is_region);
  // Shows only these groups, or all if it names none. That changes nothing in the shot.
  void solo(std::set<std::string> groups);

  const Layer& frame() const { return frame_; }
  const Layer& region() const { return region_; }
  const std::set<std::string>& soloed() const { return soloed_; }
  // Returns the mix in which the pictures are to be developed.
  Mix mix() const;

 private:
  void develop_again();

  Layer frame_;
  Layer region_;
  std::optional<PixelRect> chosen_region_;
  std::string view_;
  Mix mix_;
  std::set<std::string> soloed_;
  uint64_t serial_ = 0;
};

}  // namespace ferry
