# V801: a region that is armed again in a dip fills late

Open, and no fix has been tried. `TestSellingSchedules/15` and `16` found it, and are kept and marked.

A region sells static FCR-D. It is stood down while its homes respond, and armed again before their release. It then holds no plan with a share until that release, and takes 6 to 10 s to fill, where about 3 s are allowed. That is reported.

It has not been traced.
