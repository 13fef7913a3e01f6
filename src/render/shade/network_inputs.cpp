#include "render/shade/network_inputs.h"

#include "base/math/basis.h"

namespace ferry {

WideVec3 NetworkInputs::operator[](ProgramInput input) const {
  using enum ProgramInput;
  const UvPoints& uvs = surfaces_.uvs;
  const UvPoints& second = *surfaces_.second_uvs;
  switch (input) {
    case kPosition: return to_float(surfaces_.point.position + widen(origin_));
    case kObjectPosition: return object_position();
    case kNormal: return surfaces_.smooth_normal;
    case kTangent: {
      const WideVec3 along = cross(bitangent(), surfaces_.smooth_normal);
      return select(dot(along, uvs.u_gradient) < 0, -along, along);
    }
    case kBitangent: return bitangent();
    case kView: return hits_.rays.direction;
    case kFirstStep: return step(0);
    case kSecondStep: return step(1);
    case kWidth: return {hits_.cones.width, hits_.cones.width, hits_.cones.width};
    case kToObjectX: return to_object({1, 0, 0});
    case kToObjectY: return to_object({0, 1, 0});
    case kToObjectZ: return to_object({0, 0, 1});
    case kU: return coordinate(uvs.uv.x, uvs.u_gradient);
    case kV: return coordinate(uvs.uv.y, uvs.v_gradient);
    case kSecondU: return coordinate(second.uv.x, second.u_gradient);
    case kSecondV: return coordinate(second.uv.y, second.v_gradient);
    default: return {};
  }
}

Floats NetworkInputs::random(uint16_t salt) const {
  return gather([&](int lane) {
    const auto words = std::bit_cast<std::array<uint64_t, 3>>(
        std::array{in_lane(hits_.rays.origin, lane), in_lane(hits_.rays.direction, lane)});
    const Vec3f excess = in_lane(hits_.rays.excess, lane);
    return unit_float(hash_of(words[0], words[1], words[2],
                              bits_of(excess.x + excess.y + excess.z + 0.0f), salt));
  });
}

WideVec3 NetworkInputs::object_position() const {
  return gather([&](int lane) {
    const HitPrimitive& hit = surfaces_.hits[lane];
    const Vec3d point = in_lane(surfaces_.point.position, lane);
    const ObjectSpace& space = networks_[lane]->space;
    if (space.is_in_prototype == 0 || hit.pose == nullptr) return space.point(point + origin_);
    const Vec3d offset = point - to_double(hit.pose->position) + to_double(hit.excess);
    return space.point(to_double(hit.pose->to_object) * offset);
  });
}

WideVec3 NetworkInputs::to_object(Vec3f direction) const {
  return gather([&](int lane) {
    const Pose* pose = surfaces_.hits[lane].pose;
    const ObjectSpace& space = networks_[lane]->space;
    const bool is_placed = space.is_in_prototype != 0 && pose != nullptr;
    return space.to_object * (is_placed ? pose->to_object * direction : direction);
  });
}

// As for a plain normal map (texture_targets.h), it is the way in which v grows fastest.
WideVec3 NetworkInputs::bitangent() const {
  const WideVec3& normal = surfaces_.smooth_normal;
  const WideVec3& gradient = surfaces_.uvs.v_gradient;
  WideVec3 otherwise = BasisOf<Floats>::around(normal).bitangent;
  if (surfaces_.fibres)
    otherwise = normalize_or(cross(normal, surfaces_.fibres->tangent), otherwise);
  return normalize_or(gradient - normal * dot(gradient, normal), otherwise);
}

WideVec3 NetworkInputs::step(int side) const {
  if (!steps_) steps_ = steps_across(hits_.cones.direction, surfaces_.point.normal);
  return (*steps_)[side];
}

WideVec3 NetworkInputs::coordinate(Floats value, const WideVec3& gradient) const {
  return {value, dot(gradient, step(0)), dot(gradient, step(1))};
}

}  // namespace ferry
