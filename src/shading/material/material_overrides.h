#pragma once

#include <bitset>
#include <map>
#include <span>

#include "base/name_id.h"
#include "shading/color_conversion.h"
#include "shading/material/parameter_table.h"
#include "shading/media/volume_look.h"

namespace ferry {

// The inside of solid glass, by its number in one shot. Zero is the air.
using Medium = uint16_t;
inline constexpr Medium kClearMedium = 1;

// A shot's changes to the scene's materials. They leave emission and cut-outs alone, because the
// light table and the shadow rays depend on those.
class MaterialOverrides {
 public:
  // Where two give the same value, the later wins.
  MaterialOverrides(std::span<const MaterialOverride> overrides, const ColorConversion& colors);

  bool empty() const { return is_empty_; }
  // `parameters` are the material's, after its textures.
  void apply(NameKey name, SurfaceParameters& parameters) const;
  bool sets_extras() const { return sets_extras_; }
  void apply(NameKey name, SurfaceExtras& extras) const;

  // Whether the shot makes any material thin-walled, and whether it makes this one so.
  bool makes_sheets() const { return makes_sheets_; }
  bool makes_sheet(NameKey name) const { return entry_of(name).parameters.thin_walled != 0; }

  // What lies inside a material, if that is solid glass.
  Medium medium_of(NameKey name) const { return entry_of(name).medium; }
  // Media are numbered from one to this.
  size_t medium_count() const { return absorptions_.size(); }
  bool absorbs() const { return medium_count() > kClearMedium; }
  // By Beer and Lambert's law. The distance may be infinite.
  Rgb transmittance(Medium medium, float distance) const;

  bool changes_volumes() const { return changes_volumes_; }
  VolumeLook applied(NameKey name, VolumeLook look) const;

 private:
  struct Entry {
    void take(const MaterialOverride& above);
    template <typename Record>
    void lay_over(Record& below, const Record& values) const;

    std::bitset<kParameterCount> given;  // By row. The two records hold those values.
    SurfaceParameters parameters;
    SurfaceExtras extras;
    bool gives_anisotropy = false;
    Rgb transmission_color = Rgb::gray(1);
    float transmission_depth = 1;
    Medium medium = kClearMedium;
    float volume_density = 1;
    Rgb volume_emission = Rgb::gray(1);
    std::optional<Rgb> volume_color;
    std::optional<float> volume_anisotropy;
  };

  const Entry& entry_of(NameKey name) const;
  void finish(Entry& entry, const ColorConversion& colors);

  bool is_empty_;
  bool makes_sheets_ = false;
  bool sets_extras_ = false;
  bool changes_volumes_ = false;
  Entry of_the_rest_;
  std::map<NameKey, Entry> by_name_;
  std::vector<Rgb> absorptions_ = {Rgb{}};  // Of each medium, for a unit of length.
};

}  // namespace ferry
