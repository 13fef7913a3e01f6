#include "render/shade/networks.h"

#include "base/system/activity.h"
#include "render/shade/network_inputs.h"
#include "shading/network/interpreter.h"
#include "shading/network/parameter_access.h"
#include "shading/network/primvar_layout.h"

namespace ferry {
namespace {

// One run of a program over the lanes that have it.
class HitSurroundings final : public Surroundings {
 public:
  HitSurroundings(Mask lanes, const NetworkHits& hits, const NetworkInputs& inputs,
                  Texturing& texturing, TexturedSurfaces& result)
      : lanes_(lanes),
        hits_(hits),
        inputs_(inputs),
        scene_(*hits.frame.scene),
        texturing_(texturing),
        result_(result) {}

  void perform(const ProgramStep& step, const StepOperands& in, std::span<Floats> out) override {
    switch (step.operation) {
      case Operation::kInput: return put(inputs_[static_cast<ProgramInput>(step.detail)], out);
      case Operation::kRandom: out[0] = inputs_.random(step.detail); return;
      case Operation::kLoad: return load(step.detail, out);
      case Operation::kStore: return store(step.detail, {in[0], in[1], in[2]});
      case Operation::kLookUp: return look_up(step.detail, in, out);
      case Operation::kSlope: return find_slopes(step.detail, in, out);
      case Operation::kTable: return read_table(step.detail, in, out);
      default: return;
    }
  }

  Mask lacking() const { return lacking_; }

 private:
  // A program's images follow its material's own. Lanes that do not run it repeat one that does.
  PerLane<const TextureBinding*> bindings_of(uint16_t image) const {
    PerLane<const TextureBinding*> bindings;
    for (int lane = 0; lane < kLaneCount; ++lane) {
      const int own = lanes_[lane] ? lane : std::countr_zero(lanes_.bits());
      const RegionMaterial& material = *hits_.surfaces.materials[own];
      bindings[lane] =
          &hits_.surfaces.hits[own]
               .region->bindings[material.first_binding + material.binding_count + image];
    }
    return bindings;
  }

  PerLane<TexelPatch> read(const PerLane<const TextureBinding*>& bindings, const WideVec2& uv,
                           const Footprints& footprints) {
    PerLane<TexelPatch> patches{};
    lacking_ = lacking_ || texturing_.look_up(lanes_, bindings, uv, footprints, patches);
    return patches;
  }

  PerLane<TexelPatch> read(const PerLane<const TextureBinding*>& bindings, const StepOperands& in) {
    constexpr float kFarthest = 0x1p24f;
    const auto pair = [&](int first) {
      return WideVec2{clamp(in[first], -kFarthest, kFarthest),
                      clamp(in[first + 1], -kFarthest, kFarthest)};
    };
    return read(bindings, pair(0), footprints_of(pair(2), pair(4), hits_.cones.is_sharp));
  }

  void look_up(uint16_t image, const StepOperands& in, std::span<Floats> out) {
    const PerLane<TexelPatch> patches = read(bindings_of(image), in);
    PerLane<Rgba> texels;
    for (const int lane : lanes_) texels[lane] = patches[lane].value();
    for (int channel = 0; channel < 4; ++channel)
      out[channel] = gather([&](int lane) { return texels[lane][channel]; });
  }

  void find_slopes(uint16_t image, const StepOperands& in, std::span<Floats> out) {
    const PerLane<const TextureBinding*> bindings = bindings_of(image);
    const PerLane<TexelPatch> patches = read(bindings, in);
    for (int channel = 0; channel < 4; ++channel) {
      const WideVec2 slopes = gather([&](int lane) {
        const auto [x, y] = patches[lane].gradient(channel);
        const auto [u, v, offset] = bindings[lane]->transform;
        return Vec2f{x * u.x + y * u.y, x * v.x + y * v.y};
      });
      out[channel] = slopes.x;
      out[channel + 4] = slopes.y;
    }
  }

  void read_table(uint16_t image, const StepOperands& in, std::span<Floats> out) {
    const PerLane<const TextureBinding*> bindings = bindings_of(image);
    const auto whole = [](float x, uint32_t most) {
      return x >= 1 ? static_cast<uint32_t>(min(x, static_cast<float>(most))) : 0;
    };
    PerLane<Vec2f> middles;  // Of the squares, in the texture.
    PerLane<Vec2f> corners;  // Their least places.
    for (const int lane : lanes_) {
      const TextureBinding& table = *bindings[lane];
      const TextureShape& shape =
          scene_.assets()[scene_.find_asset(table.texture, AssetKind::kTexture)].asset.shape;
      const uint32_t column = whole(in[0][lane], max(shape.width, 2U) - 2);
      const uint32_t row = 2 * whole(in[1][lane] / 2 + 0.25f, kMaxTextureSide);
      const uint32_t y = texture_row_of(row, whole(in[2][lane], kMostPrimvarChannels),
                                        whole(table.strength, kMostPrimvarChannels));
      middles[lane] = {static_cast<float>(column + 1) / static_cast<float>(shape.width),
                       static_cast<float>(y + 1) / static_cast<float>(shape.height)};
      corners[lane] = {static_cast<float>(column), static_cast<float>(row)};
    }
    const PerLane<TexelPatch> patches =
        read(bindings, gather([&](int lane) { return middles[lane]; }), {});
    const auto at = [&](int corner) {
      return gather([&](int lane) { return patches[lane].corners[corner].color.r; });
    };
    const WideVec2 within =
        WideVec2{in[0], in[1]} - gather([&](int lane) { return corners[lane]; });
    const Mask is_upper = within.x >= within.y;
    const Floats along_u = select(is_upper, at(1) - at(0), at(3) - at(2));
    const Floats along_v = select(is_upper, at(3) - at(1), at(2) - at(0));
    // From a corner of its own row, so that a strand or an instance owes nothing to the other row.
    const Floats start =
        select(is_upper, at(0) + along_v * within.y, at(2) + along_v * (within.y - 1));
    put({start + along_u * within.x, along_u, along_v}, out);
  }

  void load(uint16_t row, std::span<Floats> out) const {
    const auto [r, g, b] = gather([&](int lane) {
      return load_parameter(row, result_.parameters[lane], (*result_.extras)[lane]);
    });
    put({r, g, b}, out);
  }

  void store(uint16_t target, const WideVec3& value) {
    const auto output = static_cast<ProgramOutput>(target);
    if (output < ProgramOutput::kNormal) {
      return store_parameter(target, {value.x, value.y, value.z}, lanes_, result_.parameters,
                             *result_.extras);
    }
    if (output >= ProgramOutput::kFirstLayer) {
      WideVec3& kept = result_.layers[target - static_cast<uint16_t>(ProgramOutput::kFirstLayer)];
      const auto finite = [](Floats x) { return select(abs(x) < kInfinity, x, 0); };
      kept = select(lanes_, WideVec3{finite(value.x), finite(value.y), finite(value.z)}, kept);
      return;
    }
    const WideVec3 normal = normalize_or(value, hits_.surfaces.smooth_normal);
    WideVec3& kept = output == ProgramOutput::kCoatNormal ? result_.coat_normal : result_.normal;
    kept = select(lanes_, normal, kept);
    result_.bumped = result_.bumped || lanes_;
    if (output != ProgramOutput::kNormal)
      result_.smoothly_coated = result_.smoothly_coated || lanes_;
  }

  const Mask lanes_;
  const NetworkHits& hits_;
  const NetworkInputs& inputs_;
  const SceneIndex& scene_;
  Texturing& texturing_;
  TexturedSurfaces& result_;
  Mask lacking_;
};

bool are_equal(std::span<const ProgramStep> a, std::span<const ProgramStep> b) {
  return a.size() == b.size() &&
         (a.data() == b.data() || std::memcmp(a.data(), b.data(), a.size_bytes()) == 0);
}

// Leaves out the last steps, which serve only the layers of primvars.
std::span<const ProgramStep> without_layers(std::span<const ProgramStep> steps) {
  const auto shapes_the_surface = [](const ProgramStep& step) {
    return step.operation == Operation::kStore &&
           static_cast<ProgramOutput>(step.detail) < ProgramOutput::kFirstLayer;
  };
  while (!steps.empty() && !shapes_the_surface(steps.back())) steps = steps.first(steps.size() - 1);
  return steps;
}

}  // namespace

Mask apply_networks(Mask lanes, const NetworkHits& hits, Texturing& texturing,
                    TexturedSurfaces& result) {
  const Surfaces& surfaces = hits.surfaces;
  uint32_t waiting = lanes.bits();
  const ScopedActivity doing(Activity::kTextures);
  static constexpr RegionNetwork kNone{};
  PerLane<const RegionNetwork*> networks;
  networks.fill(&kNone);
  PerLane<std::span<const ProgramStep>> programs;
  const bool has_layers = !hits.frame.details.primvars.empty();
  if (has_layers) result.layers = {};
  for (const int lane : lanes) {
    const Region& region = *surfaces.hits[lane].region;
    networks[lane] = &region.networks[surfaces.materials[lane]->network - 1];
    programs[lane] = networks[lane]->program.among(region.program_steps);
    if (!has_layers || hits.packet.bounce[lane] != 0)
      programs[lane] = without_layers(programs[lane]);
  }
  const NetworkInputs inputs(hits, networks);
  result.coat_normal = surfaces.smooth_normal;
  Mask lacking;
  while (waiting != 0) {
    const std::span<const ProgramStep> program = programs[std::countr_zero(waiting)];
    uint32_t alike = 0;
    for (const int lane : Bits(waiting)) {
      if (are_equal(programs[lane], program)) alike |= 1U << lane;
    }
    HitSurroundings surroundings(Mask::of_bits(alike), hits, inputs, texturing, result);
    run_program(program, surroundings);
    lacking = lacking || surroundings.lacking();
    waiting &= ~alike;
  }
  return lacking;
}

}  // namespace ferry
