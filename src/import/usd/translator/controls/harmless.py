"""The controls that change no picture, whatever their value.

They name things, repeat what USD's own attributes say, or set how hard a renderer works and which corners it cuts: its samples,
depths of rays, clamps, pixel filters and dicing. Ferry's shot has its own settings for those. A `*` stands for any text.
"""

import fnmatch
import re


def _pattern(names: dict[str, str]) -> re.Pattern[str]:
    """From lists of names, by their prefix."""
    return re.compile("|".join(fnmatch.translate(prefix + name) for prefix, text in names.items() for name in text.split()))


ANYWHERE = _pattern(
    {
        "": "*:indices *:idFrom *[sS]amples* *[sS]ampling* *_SAMPLES* *[lL]ight[gG]roup *lpetag *:label *:shaderId *[cC]rypto*",
        "arnold:": """
            id name dcc_name toon_id node_entry aov aov_indirect motion_start motion_end transform_type transform_keys deform_keys opaque
            subdiv_adaptive_* subdiv_frustum_* subdiv_smooth_derivs subdiv_uv_smoothing disp_padding disp_autobump autobump_visibility*
            light_group shadow_group light:* trace_sets ray_bias step_scale volume_padding compress grids velocity_outlier_threshold
            resolution portal_mode aperture_rotation aperture_blade_curvature radial_distortion_type rolling_shutter_duration
        """,
        "ri:": """
            *fixedSampleCount *importanceMultiplier *thinShadow *cheapCaustics* light:traceLightPaths trace:lightPaths
            light:visibleInRefractionPath light:emissionFocusNormalize light:emissionFocusTint light:msApprox* *[cC]oordinateSystem*
        """,
        "ri:attributes:": """
            user:* identifier:* grouping:* dice:* displacementbound:* derivatives:* shade:* stitchbound:* procedural:* cull:*
            polygon:concave polygon:smoothdisplacement trace:autobias trace:bias trace:displacements trace:samplemotion
            trace:decimationrate trace:sssautobias trace:sssbias trimcurve:* volume:ds* volume:aggregate* volume:temporalmethod
            lighting:cacheclusters curve:opacitysamples Ri:ShadingRate Ri:GeometricApproximation* Ri:RelativePixelVariance
        """,
        "karma:light:": "renderlightgeo *misbias equiangular hdri_max_isize illumbackground category",
        "karma:camera:": "lensshader* material:binding",  # They wait for `use_lensshader`.
        "karma:object:": """
            *quality dicing* varianceaa_* *caustics* *steprate volumefilter* volumevblurmode ssslimit volumelimit limitcomponents
            thinwallatrefractlimit internalreflectenable lightsubset smoothp bumpshadowterminator samplesfromstage blurstyle
            vblur instance_vblur treat_as_lightsource portaldomelights stencilthresh *tracesets baker_* outline_* hdrprimid
        """,
        "cycles:": "*pass_id *asset_name *random_id *_mis *caustics* *map_resolution *dicing_rate *max_level *shadow_terminator_*",
        "moonray:": "mesh_resolution adaptive_error *ray_epsilon motion_blur_type",
        "omni:rtx:": "usdluxVersion enableShadowTerminatorFix autoExposure:* skip*",
    }
)

IN_SETTINGS = _pattern(
    {
        "": "*[sS]eed *[dD]epth *limit *[cC]lamp* *[tT]hreads *[bB]ucket* *[dD]enois* *[aA]daptive* *[tT]hreshold *bounce* *[pP]rogressive*",
        "arnold:": """
            AA_* GI_* abort_* gpu_* texture_* log* profile* report* stats* error_color_* *_searchpath render_device* *license*
            parallel_* enable_* procedural_* subdiv_* max_subdivisions indirect_specular_blur sss_use_autobump *_light_sampl*
            nan_* dielectric_priorities stochastic_* osl_* color_manager* color_space* aov_shaders* outputs light_path_expressions
            driver* filename frame fps reference_time meters_per_unit scene_units_name xres yres pixel_aspect_ratio camera ignore_list
            imager_overhead* viewport_* usd_* manual_device_selection curved_motionblur light_linking
        """,
        "ri:": """
            hider:* limits:* lpe:* osl:* searchpath:* statistics:* stats:* checkpoint:* dice:* deep:* shade:* trace:* lighting:* user:*
            volume:* stitch:* ribparse:* displayDriver* displayChannel* productType productName frame Ri:Frame Ri:PixelVariance
            Ri:PixelFilter* Ri:Format* Ri:Shutter integrator integrator:Pxr* variant *xpu*
        """,
        "karma:": "hydra:* product:* plane:*",
        "karma:global:": """
            abort* *cache* ipr_* guiding_* dcm_* head_* bake_* dicing* *quality *components colorlimit* pixelfilter* pixeloracle
            convergence_mode russianroulette_cutoff constrainmaxrough *raybias engine xpu* imagemode mtlx_imagewidth overrideobject
            rendercamera background_iprfilter use_background bgoccludeshadow autoheadlight globalaovmaterial outline_[!e]*
        """,
        # Omniverse saves the whole state of its viewport.
        "omni:rtx:": "[!f]* f[!o]* fog:[!e]* fog:end*",
    }
)
