"""One analyst sends every route its largest legal inputs, hangs up and cancels, while another does small work.

    cd tests && python -m siege --seed 7 --seconds 600 --memory 1024

The seed fixes what each attacking thread sends, and in what order. It cannot fix how the threads interleave.
"""
