#pragma once

#include <functional>
#include <memory>

#include "net/host_port.h"
#include "render/image/image.h"

namespace ferry {

// Keeps a tev viewer up to date, from a thread and a copy of the picture that are its own, so that
// no caller waits for the network. A viewer that is slow skips to the newest pixels. One that is
// absent or closed is tried again every second, and then gets the whole picture.
class Viewer {
 public:
  // `on_trouble` hears, on that thread, of the first failure only.
  Viewer(HostPort address, std::function<void(const std::string&)> on_trouble);
  // Gives a viewer that is connected up to two seconds to take what is left.
  ~Viewer();
  Viewer(const Viewer&) = delete;
  Viewer& operator=(const Viewer&) = delete;

  // What is left of the picture before is still sent, but nothing of earlier ones.
  void begin(std::string name, Image blank);
  // Copies a part of an image that has the shape of the latest picture. Safe from many threads.
  void show(const Image& image, const PixelRect& rect);

  // Whether a viewer is there, and has been sent everything.
  bool has_caught_up() const;

 private:
  class Link;

  std::shared_ptr<Link> link_;  // The thread shares it, and may be left stuck in a system call.
};

}  // namespace ferry
