#pragma once

#include "coordinator/scenes/held_scene.h"

namespace ferry {

// Scenes with one body (scene/body_id.h) differ only in their shots, as those of a source do after
// an edit of its lights. The jobs of all of them are traced on one, their host, so that the workers
// keep its regions, replicas and hits. It is the one that was pushed first, of those that the
// workers have. A scene with no such twin is its own host.
//
// Any host gives the same pixels, so nothing records the choice, and it may change at any time.
// Call this before a scene leaves the map, with that scene among the `leaving`.
void choose_hosts(std::map<std::string, HeldScene>& scenes,
                  const std::set<std::string>& leaving = {});

}  // namespace ferry
