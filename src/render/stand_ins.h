#pragma once

#include <string>

#include "shading/shot/shot.h"

namespace ferry {

// Throws BadInput, which starts with `source`, if a shot shows an object that the scene's own shot
// hides from every ray, and some such objects are stand-ins. The scene does not record which.
void refuse_shown_stand_ins(const Shot& scenes, const Shot& shot, const std::string& source);

// Throws BadInput if the shot has fog, and one of the lights or settings whose controls of volumes
// passed only because the scene's file has no volume.
void refuse_controls_in_fog(const Shot& scenes, const Shot& shot, const std::string& source);

}  // namespace ferry
