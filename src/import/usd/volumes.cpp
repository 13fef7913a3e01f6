#include "import/usd/volumes.h"

#include "import/usd/programs.h"
#include "import/usd/textures.h"
#include "import/vdb/grid_reader.h"

namespace ferry::usd {
namespace {

static_assert(vdb::kCubePoints == BrickValues::kCount);

// A field that moves is baked at times a voxel apart, and fades from each into the next.
constexpr uint32_t kMostSpans = 16;
constexpr double kMostVoxelsPerSpan = 8;

vdb::GridName grid_of(const Json& json) {
  open_file(json);  // It says why if that cannot be read.
  return {json["path"].text(), json["offset"].integer_or(0), json["grid"].text(),
          json["class"] ? json["class"].text() : "",
          json["transform"].numbers_or(std::vector<double>(json["transform"] ? 12 : 0))};
}

std::vector<vdb::GridName> grids_of(const Json& list) {
  if (list.size() == 0 || list.size() > vdb::kMostFields)
    list.fail("an input may read 1 to {} fields, and reads {}", vdb::kMostFields, list.size());
  std::vector<vdb::GridName> grids;
  for (const Json& json : list.elements()) grids.push_back(grid_of(json));
  return grids;
}

Vec3f lower_of(const vdb::Cube& cube) {
  const auto [x, y, z] = cube.lower;
  return {static_cast<float>(x), static_cast<float>(y), static_cast<float>(z)};
}

class VolumeField {
 public:
  VolumeField(const Json& fields, uint64_t memory)
      : grids_(grids_of(fields["grids"])), memory_(memory) {
    if (fields["steps"]) program_ = read_program(fields["steps"]);
    if (fields["velocity"]) velocity_ = grids_of(fields["velocity"]);
  }

  // In voxels a second.
  double top_speed() const {
    return !velocity_.empty()
               ? vdb::GridReader(grids_, velocity_, 0, is_zero_empty(), memory_).header().top_speed
               : 0;
  }

  // Returns what places the voxels.
  Transform pour(double seconds, const std::function<void(Voxels)>& take) const {
    vdb::GridReader reader(grids_, std::span(velocity_).first(seconds != 0 ? velocity_.size() : 0),
                           seconds, is_zero_empty(), memory_);
    Voxels voxels;
    while (const std::optional<vdb::Cube> cube = reader.next()) {
      if (voxels.are_ample_before(lower_of(*cube))) take(std::exchange(voxels, {}));
      try {
        add(*cube, reader, voxels);
      } catch (const BadInput& error) {
        throw BadInput("{}: {}", grids_[0].path, error.what());
      }
    }
    take(std::move(voxels));
    return reader.to_world();
  }

 private:
  bool is_zero_empty() const {
    if (!program_) return true;
    Rgb value;
    run_on_texels(*program_, std::vector<Rgba>(grids_.size(), {{}, 0}), std::span(&value, 1));
    return is_black(value);
  }

  void add(const vdb::Cube& cube, const vdb::GridReader& reader, Voxels& voxels) const {
    const Vec3f lower = lower_of(cube);
    const auto size = static_cast<float>(cube.size);
    const std::span<const float> floats = reader.floats();
    if (!program_ && reader.header().channels[0] == 1)
      return voxels.add(lower, floats.first(cube.points), size);

    if (!std::ranges::all_of(floats, [](float value) { return std::isfinite(value); }))
      throw BadInput("a voxel is not a number");
    std::array<Rgb, vdb::kCubePoints> field;
    std::vector<Rgba> all(cube.points * grids_.size());
    for (size_t point = 0; point < cube.points; ++point) {
      const std::span given = std::span(all).subspan(point * grids_.size());
      for (size_t grid = 0, at = point; grid < grids_.size(); ++grid) {
        const size_t channels = reader.header().channels[grid];
        const size_t step = channels == 1 ? 0 : cube.points;
        given[grid] = {{floats[at], floats[at + step], floats[at + 2 * step]},
                       channels == 1 ? floats[at] : 1};
        at += channels * cube.points;
      }
      field[point] = given[0].color;
    }
    if (program_) run_on_texels(*program_, all, std::span(field).first(cube.points));
    for (size_t point = 0; point < cube.points; ++point) {
      if (floats.last(cube.points)[point] == 0) field[point] = {};
    }
    voxels.add(lower, std::span(field).first(cube.points), size);
  }

  std::vector<vdb::GridName> grids_;
  uint64_t memory_;
  std::shared_ptr<const Program> program_;  // Without one, the field is the one grid.
  std::vector<vdb::GridName> velocity_;
};

}  // namespace

Transform pour_volume(const Record& record, AssetKey prototype, uint64_t memory, SceneSink& sink,
                      Warnings& warnings) {
  const Json fields = record.fields();
  const VolumeField field(fields, memory);
  const auto material = std::make_shared<const Material>(Material{fields["material"].text()});
  VolumeLook look{rgb_of(fields["absorption"]), rgb_of(fields["scattering"]),
                  rgb_of(fields["emission"]),
                  clamp(to_float(fields["anisotropy"].number()), -VolumeLook::kMostAnisotropy,
                        VolumeLook::kMostAnisotropy)};
  if (!is_black(look.emission)) {
    GlowMeter meter;
    field.pour(0, [&](const Voxels& voxels) {
      for (const Brick& brick : voxels.bricks) meter.add(brick);
    });
    look.glow_rate = meter.rate();
  }

  const double opens = fields["opens"].number_or(0);
  const double closes = fields["closes"].number_or(0);
  const double travel = field.top_speed() * abs(closes - opens);
  if (travel > kMostSpans * kMostVoxelsPerSpan) {
    warnings.unsupported(Unsupported::kMotion, record.place(),
                         fmt::format("a volume that moves by more than {} voxels blurs in steps",
                                     kMostSpans * kMostVoxelsPerSpan));
  }
  const auto spans = static_cast<int>(min<double>(std::ceil(travel), kMostSpans));
  look.fade_rate = static_cast<float>(spans);
  Transform to_world;
  for (int key = 0; key <= spans; ++key) {
    look.peak_time = static_cast<float>(key) / max(look.fade_rate, 1.0f);
    to_world = field.pour(opens + (closes - opens) * look.peak_time, [&](Voxels voxels) {
      voxels.look = look;
      sink.add_mesh({.material = material, .object = "/", .voxels = std::move(voxels)}, {},
                    prototype, record.place());
    });
  }
  return to_world;
}

}  // namespace ferry::usd
